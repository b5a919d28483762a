# After an accepted loss, offsets named other readings, and consumers never got those

**Found** by a model, as a tester who checked recorded histories.

**How it showed.** A leader was cut off under load. The other two nodes went on, and were lost. After `accept-loss`, a subscription and `tail --cursors` each missed 74 of the 210 readings that the survivor acknowledged.

**Cause.** The new lineage committed the survivor's whole log, and the fork came after that. So entries that the majority had replaced gave their readings offsets that consumers had passed.

**Fix.** If the lost replicas may have replaced the entries after the survivor's commit index, the new lineage proposes them anew, after its decree and its fork, in one record (`consensus/doubt.go`).
Survivors tell each other their commit indexes first. No format changes, since a fork is valid at any level, and the last release ignores that field of a greeting.

**Also tried.** To drop those entries would lose acknowledged readings. To date the fork back would serve them under old offsets until it was applied.
To doubt every such entry made a plain power cut deliver its last readings twice, which the simulation refused. So they are not doubted if too few voters can have replaced them: not the leader that sent them, and not a survivor whose log agrees.

**Cost.** If doubted entries had been committed after all, consumers get their readings twice. That takes a lone survivor that was the leader, or five replicas.

**Left.** By reading, an offset can still be used twice in three cases. None was staged.

- The survivor's leader sent it an entry, ended before storing that, and then went on with the third node while the survivor was cut off.
- An operator vouched for the other nodes while the survivor, one of two voters, was away.
- Among five, damaged survivors that were cut off together elect a leader in their old lineage.

**Tests.** `replica/simulation`: `TestAForkComesBeforeTheEntriesThatTheLostReplicasReplaced`, `TestNoForkComesBeforeEntriesThatAreNotInDoubt` and `TestRandomForcesWithForks`. `lab/simulation`: `TestWhatALeaderStoredWhileCutOffComesAfterTheJump`.
