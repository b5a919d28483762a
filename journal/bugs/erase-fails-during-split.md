# An erasure failed while many shards were split

**Who found it.** A tester, which was a model, found it while it tested the core among the fixes after 94be405.

**How it showed.** While 512 shards were being split, `meters erase` failed after 11 seconds, and blamed a later call.

**The cause.** An erasure goes to every shard three times under one ticket, and any split meanwhile makes it begin again. It waited for the shard that was splitting, and the next split began at once, so no try could succeed.

**The fix.** A shard's leader puts off its split until two seconds after an erasure's last command, but by no more than eight seconds in a term. So a steady stream of erasures slows each split by that much. The client also begins its patience anew whenever the count of shards has risen, which covers imports, and erasures that take longer. Neither changes a log. The call does not follow a split into the children, since their leaders cannot tell whether an older ticket has been overtaken.

**The test.** `registry.TestASplitWaitsForErasuresButNotForEver` and `client.TestACallIsRepeatedForAsLongAsShardsSplit`. In the tester's case, 57 erasures in a row now took under a second each.
