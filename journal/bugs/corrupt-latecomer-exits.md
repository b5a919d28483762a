# A corrupt node that did not survive an accepted loss exited

**Found** by a model, as the rest of [a tester's find](corrupt-node-called-given-up.md).

**How it showed.** A node joined, or returned empty, after an accepted loss. Its `topology` and `history` were then both damaged, and it exited.

**Cause.** Only those files told its data from that of a history which was given up, or of a rival that was accepted across a partition. Such data could overrule the survivors'.

**Fix.** [A file's name](corrupt-rehearsal-overrules.md) now tells them apart too. To discard the data unasked could have deleted the last copy of the lost readings.

**Test.** `TestANodeWithACorruptHistoryJoinsOnlyWithDataOfThatHistory`.
