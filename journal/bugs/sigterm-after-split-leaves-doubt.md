# SIGTERM left acknowledged readings of a sealed shard in doubt

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** 19 to 229 were listed after a stop during a backlog from before a split.

**Cause.** A batch that was partly sent was never confirmed. The forwarder relied on a last claim to list it, and then settled it. A sealed shard's stream had ended, so there was no such claim.

**Fix.** The batch is cut where its unsent readings begin, and the rest is confirmed. Anything left is listed by `Subscription.Abandon`, in sealed shards too.

**Test.** `TestABacklogFromBeforeASplitOutlastsAStopAndATakeover` and `TestARoundConfirmsOnlyTheDeliveredAndGivesBackOnlyTheUnsent`.
