# A second pass could move past reports that it had not searched

**Found** by a model that read the second pass. It was not shown on real processes.

**Cause.** If the replicas that answered each lacked a part of a page, the round took the best of them and moved on, though a replica that was down might have had it whole.

**Fix.** The round searches what there is, and leaves that pass before the page. Other passes go on, and a round in which all are held counts as failed, so it is repeated ever more slowly.

**Why not fail the round.** One dead node would then stop every pass while the survivors' histories were short. For the same reason, the look for siblings still takes a partial page.

**Test.** `server/secondpass`: `TestAPassWaitsAtAPageOnlyIfAnAbsentReplicaMayHaveMoreOfIt`.
