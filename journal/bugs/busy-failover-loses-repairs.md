# A failover among busy nodes loses repairs

**Found** by a model that checked ea933e0d, whose author had left it as a lead. Release 0.6 has it too.

**How it showed.** Five nodes were at the level Batch, and one was killed. Of 600 frames whose two copies came 2 s apart and lay in different shards, 572 got a reading, and no second pass was owed.
With no kill, all 600 did. Release 0.6 gave 547, and three nodes gave 584.

**The promise.** All copies of a transmission meet (docs/repair.md), and a fault may cost only time.

**Cause.** A death moves most channels to other gatherers. A calm pool looks at its strays every 400 ms, and sends them again. Any other looks only once, so a sibling that comes after the death goes to another node.

**Fix.** The pool notes until when it holds a stray that it will not send again. If the ways change before then, its node's search counts as hampered, as in [waiting-shard-loses-repairs](waiting-shard-loses-repairs.md).
To send them all again would add work to busy nodes just as they lose one. A second pass waits for spare CPU.

**What it costs.** After such a failover, the unexplained copies of about ten seconds are searched again. The script has 3,000 hopeless copies a second and its nodes share three cores, and there the passes took about 140 s.

**Copies that look foreign** make no pass owed, or every failover would have all noise searched again. A calm pool [sends them again](foreign-copy-misses-new-gatherer.md).

**Tests.** `TestRepairsOutlastAFailoverAmongBusyNodes` in the simulation fails in 10 of 10 seeds without the fix, and passes in all with it. `TestAPoolSaysWhenItsStraysDoNotFollowTheirGatherer` has the rule.
`experiments/finds/testdata/passcheck/busy-failover-loses-repairs` now gets 600 of 600.
