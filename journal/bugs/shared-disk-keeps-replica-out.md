# A replica stays out while another program leaves it little room (open)

**Found** by a model that traced [a failing seed](snapshot-hammers-a-full-disk.md) of `TestAnotherProgramTakesTheLastByte`.

**How it showed.** A node had trimmed all that it could, had a ninth of its disk free, and never resumed.

**Cause.** A replica stops when the disk is down to its reserve, and resumes only with twice that.

**Attempts.** It was made to resume with one and a half times the reserve, and then with anything over the reserve. Both cured the staged case, and passed the simulation's other tests of full disks.
In 18 runs of `TestStalledConsumerFillsOneDisk` and `TestAnotherProgramTakesTheLastByte`, disks fell to their reserve 103 and 113 times, against 94.

Neither was kept. The first only moves the limit. The second lets a replica begin to catch up with no room but its reserve, which checkpoints and confirmations need.
Both break the margin that `TestAFullDiskIsSparedUntilItHasRoomAgain` requires. No run showed harm from them, so this is a judgement of risk. Meanwhile the replica still takes entries whenever its group needs it.

**Test.** `TestAReplicaResumesWithLittleMoreThanItsReserve` is expected to fail, as `shared-disk-keeps-replica-out`.
