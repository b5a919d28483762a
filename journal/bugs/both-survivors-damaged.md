# An accepted loss does not join two damaged survivors

**Found** by the model that fixed [the choice of a sound survivor](accept-loss-prefers-holes.md). It was staged in the simulation of consensus.

**How it showed.** One survivor has a recent hole and the longer log. The other has older damage, but could make the recent readings again from that log. It is set aside before it does.

**Cause.** Survivors tell each other only whether they are damaged, and not where. Neither fetches from the other.

**Attempt.** The one with the best log waited 30 s for the other to be mended, and had it decide again each second. Damage that no mending cures gave the same loss, 30 s later.
A survivor with a gap greets as a damaged one does, so it causes that wait too. `TestRandomFetches` was stuck on seed 50. The change was undone.

Letting the one that is behind go on would lose what it lacks instead. A fix must join the feeds of both before either is set aside.

**Test.** `TestAnAcceptedLossJoinsTwoDamagedSurvivors` is expected to fail, as `both-survivors-damaged`.

**Ending.** Survivors that are all damaged now vouch for themselves and hold an election, before any begins a lineage. That is safe since [the absent nodes never return](../named-histories.md), and the leader takes its fork from the history.
The test now demands that the one behind applies the whole log, with no snapshot, and passed on 50 seeds of 50. `TestAnAcceptedLossKeepsWhatEitherDamagedSurvivorHas` covers whole nodes.

**Open, as `damaged-survivors-elect-nobody`.** They may elect nobody if one's log is also known to be old, or has a gap, or if its disk stalls. `TestAnAcceptedLossJoinsTwoDamagedSurvivorsThatElectNobody` stages the last. The best log then goes on as before, and the other replica is set aside.

**Fixed later.** A longer vouch would have covered only the stalled disk. Now the survivor that would begin the lineage, if it is damaged, makes all survivors with a log its electorate, and needs every vote (`consensus/convene.go`).
A unanimous election needs no vouch, so a disk that is known to be old is no obstacle, and nor is a survivor that had no vote. There is no deadline and no falling back: a survivor that fails ends the attempt undone.
A survivor with a gap first lends what follows it, and gives that up if nobody can fill the gap. The same rule keeps a sound survivor that is too far behind to fetch the log, which had also been set aside.
The cost is that a stalled disk holds the group up for as long as it stalls. The tests are in `replica/simulation/convene_test.go`.
