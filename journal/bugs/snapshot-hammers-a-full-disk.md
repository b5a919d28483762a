# A snapshot that found no room was sent again five times a second

**Found** by a model in the simulation, when [a change to a node's start](slow-disk-restart-misses-deadline.md) gave each seed another run.

**How it showed.** In the staging of `H3`, the full node skipped. Its leader then began 137 snapshots in 25 s, and sent 2 GB.

**Cause.** Only 0.1 s lay between two attempts, whatever had ended the first.

**Fix.** A replica whose disk could not hold a snapshot takes no other for 1 s. It may catch up that much later.

**Test.** `TestAFullDiskStandsInForALostNode` counts the attempts.

**Two tests were wrong,** and failed on some seeds before that change too:

- `TestLeaderThatCannotCommitTakesFewCommands` failed on 6 seeds of 20. It allowed 240 entries, of which some 100 were ordinary traffic. It now counts those with a command, of which there are 133 to 153, and allows 160.
- `TestAnotherProgramTakesTheLastByte` failed on 1 of 75. A rewrite of the tables had just freed 17 MB of 28, and the other program took all that. The node trimmed everything, which left 3 MB free, and it resumes only with an eighth of the disk, or 3.5 MB. The program now waits until half the disk is in use.
  The case that this leaves out is open as `shared-disk-keeps-replica-out`, and `TestAReplicaResumesWithLittleMoreThanItsReserve` is its expected failure.
