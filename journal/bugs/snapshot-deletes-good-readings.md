# A snapshot made a sound node delete unconfirmed readings

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** A leader that had lost its oldest files sent a snapshot to a node that still had them. That node deleted all 12 of its own, and 300,000 readings were gone with only one bad disk.

**Cause.** The receiver took any gap between its own end and the sender's start for trimming.

**Fix.** If the receiver has a sealed record that the snapshot's own state still needs, it keeps its files and notes the gap as damage. That holds for readings and for kept frames. `Feed.Extend` now goes on past segments that
nobody has, so the sender gets the older ones back from the receiver. The records of the receiver's open block, under 32 KB, are still replaced, and count as part of the gap.

**Tests.** `TestASnapshotFromAFeedThatLostItsStartDeletesOnlyWhatIsNotNeeded`, and `TestASnapshotTakesAwayNoUnconfirmedReading` in the simulation.
