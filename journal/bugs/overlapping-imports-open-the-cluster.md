# `cluster recovered` counted a meter twice if two imports had it, and opened with stale keys

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** An export and a round each had the same 40 of 45 meters. The cluster opened, and the table got 20 rows of garbage from the other five.

**The cause.** The command added up the sizes of the imports, and did not know which meters they had.

**The fix.** From level 6 on, each put in a cluster that is shut ends by telling the shards which sessions it has stored. A shard keeps a bit for each, under the number of the restore or accepted loss, and forgets them a week after the last. The command counts the current sessions that lack the bit, and names some. A meter's current session answers for a pending one that the put leaves out.

**What else was considered.** A shard could mark its sessions as it forks. But only the shards that lost data fork, and one that is emptied would have nothing to wait for. A set in each node's memory would not outlast a restart, in an import that takes hours.

**The cost.** One more command for each shard of a put, while the cluster is shut, and 2 bits for each session in the shard's head. Below level 6 the command still goes by the sizes.

**The test.** `TestAShutClusterKnowsWhichSessionsHaveBeenPutAgain`, `TestReimportsFollowTheirSessions`, `TestARestoredClusterDecryptsNothingWithAKeyThatHasChangedSinceItsBackup`, and the script of this name.
