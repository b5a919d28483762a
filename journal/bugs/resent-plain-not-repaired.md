# A restored cluster can repair other `plain` frames than the lost one did, so a consumer that was behind lacks some

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. A consumer is behind at the loss, while the risk budget limits the repair of unmodified meters' frames. By docs/recovery.md it always does in a large fleet, and the script stages a storm in a small one.

**How it showed.** The table that lagged never gets about half of the readings that the lost cluster had repaired and delivered, although all their copies are sent again and the stations are `done`. With twice the damage, the restored cluster repaired 3 frames where the lost one had repaired 195.

**Cause, mostly from reading.** The resent copies go through the search afresh, and each is tried only if it is worth the shard's price at that moment. They come much faster than they were heard. `Witnessing.Add` in `internal/core/shard/witnessing.go` lists the reading, but keeps nothing of the verified frame that the other table has as evidence. The part of the price is inferred, and was not traced.

**What would be right.** `restore` carries over the repaired readings that one store has and another lacks, or the manual says that they can be lost.

**Test.** `experiments/finds`: `TestFinds/resent-plain-not-repaired`, which is expected to fail.
