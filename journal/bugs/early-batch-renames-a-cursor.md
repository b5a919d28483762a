# A forwarder stopped after a second restore, although that had read its table

**Who found it.** A model, in checking other fixes. `TestTheTableGoesOnThroughARestore` and `TestTheTopicGoesOnThroughARestore` both failed in one run on a busy machine. The first passed twice when it ran alone.

**How it showed.** Within a second of the new nodes' start, the forwarder ended with "offset ... is of a history that a restore or an accepted loss gave up". The nodes' logs show that they had just served those very cursors, with no record.

**The cause.** This is from those logs and the code. A restore places a witness's cursors from another history at the end of each feed, and the shard's first leader then forks it into a new era. A replica could answer before it had applied that fork.
Its first, empty batch then had the witness's offset, with the name of the new history. A reader that had begun again, as it does when a restore undoes a split, took that name. If its stream was reopened before the jump, the node refused the pair.
A reader with no cursor could be given such a pair too. Release 0.6 has the same check of cursors, and was not tried.

**The fix.** A node answers `UNAVAILABLE` while a feed still ends among those offsets. That lasts until its replica has applied the fork.

**The test.** `TestARestoredFeedGivesNoCursorThatItWouldRefuse`.
