# One congested link made `status` call the cluster unavailable

**Who found it.** A tester, which was a model, showed it on real processes of a6eb697c, while it tested the fixes of replication.

**How it showed.** 1.3 s of other traffic was queued on one link. Every report was acknowledged, but a third of the calls of `status` exited with 3.

**The cause.** [A missing status was fetched by way of a peer](cut-link-called-unavailable.md) only if its owner was not heard at all.

**The fix.** A link whose round trip takes over 1 s counts as cut.

**The test.** `TestStatusCountsAChokedLinkAsCut`.
