# Repeating an earlier erasure after a later one can shorten the later, if the two meters had swapped sessions

**Found** by a model, as a tester of release 0.6.

**What it takes.** Rarer. Two meters with swapped sessions are erased in two calls, and imported rightly. After the restore of a manual backup, the operator repeats both with their times, the later first. The lines may lie in different nodes' logs, and the manual asks for no order.

**How it showed.** The second meter's erased readings from between the two times are served again, under the first meter's EUI.

**Cause.** A mark gave way to one that was later on the shard's clock, whatever its time of day.

**Fix.** It gives way only to one that covers it by both clocks. Otherwise both stay. [The design](../dated-erasures.md) has the costs.

**Tests.** `registry.TestTheModelOfErasureHoldsInTheStoriesThatBrokeIt`, which has its story, and `shard.TestNoErasureShortensAnEarlierOne`. The tester's script is `TestFinds/erasures-repeated-out-of-order` in `experiments/finds`.
