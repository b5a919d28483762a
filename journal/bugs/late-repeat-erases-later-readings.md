# In an open cluster, `meters erase --at` also erases what was heard after that time

**Found** by a model, as a tester of release 0.6.

**What it takes.** Rarer. After the restore of a manual backup, the operator repeats an erasure only once the cluster is open. The manual puts it earlier, but the command accepts the time, and warns of nothing.

**How it showed.** The returned meter's readings from after the given time are erased too, before any consumer has read them. Their counters stay closed, so a new import brings none back.

**Cause.** An erasure covered the feeds up to their ends, whatever its time.

**Fix.** Unless a restored cluster is still shut, an erasure with a time covers only what was heard by then. It stands beside any earlier erasure of the meter, and so never covers less. Below level 6 it is refused. [The design](../dated-erasures.md) has the costs.

**Tests.** `registry.TestTheModelOfErasureHoldsInTheStoriesThatBrokeIt`, which has its story, and `admin.TestARepeatedErasureSparesWhatIsLater`. The tester's script is `TestFinds/late-repeat-erases-later-readings` in `experiments/finds`.
