# Repeating an erasure after a split takes the damaged reports of its keys' next holder

**Found** by a model, as a tester of release 0.6.

**What it takes.** Rarer. The former meter was erased before the handover, a shard is split, and the erasure is repeated, as the manual asks after several failures.

**How it showed.** The heir's unexplained reports from before the split vanish from the audit feed, and late siblings recover nothing. The known issue advises an early erasure, which does not protect against this.

**Cause.** A sealed shard has no rows, so it took every address to be still claimed.

**Fix.** Each round goes to the live shards first, and their keys and addresses then go to their ancestors. A first version still lost 24 of 30, since a child also names its sibling's addresses and knows nothing of them. Only an address's own shard is believed now. A repeat that finds no row goes by the marks. [The design](../dated-erasures.md) has the costs.

**Tests.** `registry.TestTheModelOfErasureHoldsInTheStoriesThatBrokeIt`, which has its story. The tester's script is `TestFinds/repeated-erasure-after-split` in `experiments/finds`.
