# Repeating an earlier erasure after a later one can shorten the later, if the two meters had swapped sessions

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. Two meters with swapped sessions are erased in two calls, and imported rightly. After the restore of a manual backup, the operator repeats both with their times, the later first. The lines may lie in different nodes' logs, and the manual asks for no order.

**How it showed.** The second meter's erased readings from between the two times are served again, under the first meter's EUI.

**Cause, mostly from reading.** `Marks.Add` in `shard/erased/marks.go` keeps the mark that is later on the shard's clock, though its time of day is earlier. `noteStart` so replaces the longer one.

**What would be right.** No mark is replaced by one that covers less.

**Test.** `experiments/finds`: `TestFinds/erasures-repeated-out-of-order`, which is expected to fail.
