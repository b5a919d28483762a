# Repeating an erasure after a split takes the damaged reports of its keys' next holder

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. The former meter was erased before the handover, a shard is split, and the erasure is repeated, as the manual asks after several failures.

**How it showed.** The heir's unexplained reports from before the split vanish from the audit feed, and late siblings recover nothing. The known issue advises an early erasure, which does not protect against this.

**Cause, mostly from reading.** A sealed shard has no rows, so `claimToAddress` in `shard/erase.go` says `StillClaimed`, and the repeat moves the address's cover up to itself.

**What would be right.** The shard that has the rows tells its ancestors when the claim ended.

**Test.** `experiments/finds`: `TestFinds/repeated-erasure-after-split`, which is expected to fail.
