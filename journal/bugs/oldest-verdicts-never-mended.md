# One node's lost history was never mended

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** One node lost the oldest file of its verdicts. `tail --audit` gave 765,440 of 800,000 from then on, with no error. The same held for confirmed readings.

**Cause.** A feed begins at its oldest file, so the loss looked like trimming.

**Fix.** After each start, and whenever trimming meets a missing file, a feed asks its peers for what lies before its oldest record. It takes what has not expired and fits its room. Until it has asked once, it sends readers from the oldest elsewhere.

Storing the start was weighed. In the checkpoint it would be stale after every trim. In a file of its own it would need a write on a full disk, would vanish with the directory, and would be absent from the data of 94be405.

**What went wrong first.** In 1 seed of 14, a checkpoint deleted the file that was being fetched, since it lay before the feed's start. A checkpoint now leaves those alone meanwhile.

**What stays.** A feed within one file of its room takes the loss for trimming, which it soon would have been. While a peer is away, a replica serves the history that it has.

**Tests.** `TestLostHistoryIsRegainedUnlessItWouldHaveBeenTrimmed`, `TestACheckpointDeletesNothingThatIsBeingFetched`, and `TestANodeRegainsTheStartOfItsHistory` in the simulation.

**Later.** A rebuilt node has only part of the history, so after a restart it fetched the rest at full speed, one feed after another. The feeds now take turns, a segment each, and the node rests three times as long as it works. That came from reading, and its effect was not measured.
