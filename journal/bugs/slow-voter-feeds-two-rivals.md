# A slow disk kept two sound nodes deposing each other

**Found** by the simulation of replication, on 8a898b7b (`TestDiskThatTakesOnlyTheLogBesideAnOutage`, seed 92000168). It has not been shown on real processes.

**How it showed.** One disk took 0.3 s for a sync, and the leader was cut off for half a second. The group then went through 33 terms with no commit, and a verdict was still owed after 14 s.

**Cause.** While its vote for one node waited for the disk, the slow node granted the other a pre-vote for the next term. Both answers left with the same sync, so each term ended as it began.

**Fix.** A replica ignores a rival's pre-vote until its vote is on disk.

**Cost.** If its candidate has failed meanwhile, the rival must ask again, which takes up to 0.2 s.

**Test.** `TestASlowVoterEncouragesNoRivalOfItsOwnCandidate`.
