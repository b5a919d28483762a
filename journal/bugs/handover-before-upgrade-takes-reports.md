# Erasing a meter whose keys passed on below level 5 takes the heir's damaged reports

**Found** by a model, as a tester of release 0.6.

**What it takes.** Rarer. An EUI is corrected at level 4, and the wrong one is erased at level 5 while a sibling of the heir's copies is still in a spool.

**How it showed.** The second pass recovers nothing for the heirs, with no split and within a minute of the handover.

**Cause.** That handover had ended no epoch, so nothing divided the reports at its address.

**Fix.** If no epoch ended within 10 s of a handover, the reports' times of day divide them. So a report from before it that a fast clock dated after it is the heir's, unless the shard still holds a copy. The other choice was to lose the heir's with right clocks. [The design](../dated-erasures.md) has the costs.

**Tests.** `registry.TestTheModelOfErasureHoldsInTheStoriesThatBrokeIt`, which has its story. The tester's script is `TestFinds/handover-before-upgrade-takes-reports` in `experiments/finds`.
