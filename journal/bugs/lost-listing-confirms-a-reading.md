# After an accepted loss, a forwarder confirmed readings that it had listed as in doubt

**Found** by a checker, which was a model, in the new call `Doubt`. No release has it.

**How it showed.** A holder listed a reading while one of three nodes was stopped. The other two were then lost, and the operator accepted the loss. The holder went on, and the reading was neither owed nor in doubt, though it had never been delivered.

**Cause.** `Doubt` moves the holder's place past the readings that it lists. A resuming stream's claim confirms all before that place, and the survivor knew that they had been sent, but not that they had been listed.

**Fix.** A holder that has listed readings resumes with the place where it began, and then repeats its confirmation. That says where its own readings begin, so the shard lists any before them that are unconfirmed. No rule of a shard has changed.

**Cost.** Such a holder makes one more commit in a shard each time that its stream opens again.

**Test.** `forward.TestAListedReadingStaysInDoubtThroughTheLossOfItsListing` runs real nodes, and failed before the fix.
