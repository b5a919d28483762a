# After an accepted loss, offsets named other readings, and consumers never got those

**Found** by a model, as a tester who checked recorded histories.

**How it showed.** A leader was cut off under load. The other two nodes went on, and were lost. After `accept-loss`, a subscription and `tail --cursors` each missed 74 of the 210 readings that the survivor acknowledged.

**Cause.** The new lineage committed the survivor's whole log, and the fork came after that. So entries that the majority had replaced gave their readings offsets that consumers had passed.

**Fix.** If the lost replicas may have replaced the entries after the survivor's commit index, the new lineage proposes them anew, after its decree and its fork, in one record (`consensus/doubt.go`).
Survivors tell each other their commit indexes first. No format changes, since a fork is valid at any level, and the last release ignores that field of a greeting.

**Also tried.** To drop those entries would lose acknowledged readings. To date the fork back would serve them under old offsets until it was applied.
To doubt every such entry made a plain power cut deliver its last readings twice, which the simulation refused. So they are not doubted if too few voters can have replaced them: not the leader that sent them, and not a survivor whose log agrees.

**A leader of two voters that has not restarted** doubts its last entries too (`ledPairToTheEnd`). It knows its exact commit index, and the other voter commits nothing alone, so that repeats no reading unless an operator has vouched.
`TestNoForkComesBeforeEntriesThatAreNotInDoubt` forbade any fork there. It now does so for a survivor that has restarted, and `TestALeaderOfTwoVotersRepeatsNoReadingAndLosesNone` forbids a repeat for one that has not.
`experiments/finds/testdata/passcheck/vouch-replaces-leaders-entries` shows it on real processes: without this rule, consumers missed 74 of 210 readings.

**Cost.** If doubted entries had been committed after all, consumers get their readings twice. That takes a lone survivor that was the leader, or five replicas.

**Left, as `loss-keeps-replaced-entries`.** An offset can still be used twice in three cases. The replica's simulation shows each, and none was staged on real processes.

- The survivor's leader sent it an entry, ended before storing that, and then went on with the third node while the survivor was cut off.
- An operator vouched for the other nodes while the survivor, one of two voters, was away, and the survivor has restarted since it led them.
- Among five, damaged survivors that were cut off together elect a leader in their old lineage.

In the first two, the survivor's disk is what a plain loss leaves: of a follower whose leader stored and committed those entries, and of a leader that did so with the other voter. To doubt them mends the overlap, and repeats readings in that far more common case, which `TestNoForkComesBeforeEntriesThatAreNotInDoubt` forbids.
A leader that stored each entry before it sent it would end the first, but would add a sync to every commit. In the third, a new lineage would fork in time, but would set aside the survivor that can mend the other's damage.

**Doubting all, and marking their readings `in_doubt`, was built and left out** (`experiments/restores/doubt-all.patch`). It mends the first two cases in the replica's simulation. The third stays, since those survivors begin no lineage.

| after a plain loss of one of two voters | runs of `TestAcceptedLoss` that fail |
|---|---|
| the present rule | 0 of 20 |
| doubting all | 3 of 13, each with a reading at two offsets |
| doubting all, with marks | The same 3. The checker excuses no marked repeat, and in one run a reader was also given only a reading's place. |

The marks would not make that harmless, by a reading of the code. They need level 5. A Go reader that has not set `InDoubt` would stop with `ErrInDoubt` after such a loss, and a program that ignores the field would get the repeats.
A forwarder reads back only a restore's gap, and the topology has no offsets for a loss's. The patch's mark would also need a place in the head, and a new level.
So it trades a loss that takes a cut and a further fault for repeats and stopped readers after a plain loss.

**Tests.** The expected failures are in `replica/simulation/overlap_test.go`. `replica/simulation`: `TestAForkComesBeforeTheEntriesThatTheLostReplicasReplaced`, `TestAForkComesBeforeTheEntriesThatAVouchReplaced`, `TestNoForkComesBeforeEntriesThatAreNotInDoubt` and `TestRandomForcesWithForks`. `lab/simulation`: `TestWhatALeaderStoredWhileCutOffComesAfterTheJump`.
