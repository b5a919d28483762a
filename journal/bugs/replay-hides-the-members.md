# A replica with no checkpoint did not know that it was a voter

**Found** by a model that ran `TestPowerCutWaitsForNoSlowReplayOfTheBestLog` on new seeds. A quarter of them failed on 03077ee7.

**How it showed.** After a power cut, a group waited for the replay of the replica with the best log, which should have passed that log on. Nothing was lost.

**Cause.** With no checkpoint, the members come from the log's first entry, and that waited for the replica's turn to replay.

**Fix.** The first entry is applied at once. It never reaches the shard, so it costs nothing.

**Test.** `TestAReplicaKnowsItsMembersBeforeItsReplay`. The other test passes on 500 new seeds.
`TestTheGroupThatANodeShouldLeadIsReplayedFirst` had relied on its other groups not knowing their members. It now says that another node should lead them.
