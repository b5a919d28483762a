# An erasure let the waiting frames of another meter at its address expire

**Found by** the simulation, in seed 15 of `TestSingleFaults`. That seed was first blamed on f6d962e4, but it fails before that too.

**How it showed.** Some meters shared addresses. All were suspended, a few were erased, and the clock leapt by eight days. Once the keys were settled, nine readings of meters that nobody had erased never came. The manual of 0.6 named this limit, but the audit does not allow it.

**Cause.** A shard renews every kept frame at the address of a session that waits for the operator. It did not know whose each was, and an erased meter's bytes have a deadline, so it renewed none that such an erasure might cover.

**Fix.** At such an address the leader looks for the waiting session whose MIC the frame bears, and names it in the step `RenewOwnFrame` of level 6. The shard then heeds only the erasures of meters with that network key. The search reaches as far as the one that names a wrong AppSKey, which is six weeks of readings. It is needed only for frames from before the erasure, and only once.

**Test.** `TestAnErasureEndsTheWaitOfNoOtherMeterAtItsAddress`.
