# One cut link made `status` call the cluster unavailable

**Who found it.** A tester, which was a model, found it while it tested `status`, the alerts and `explain` on 94be405.

**How it showed.** The link between two of three nodes was cut, and every report was acknowledged. Most calls of `status` exited with 3 and mentioned `accept-loss`, and the critical alert fired.

**The cause.** A node took a peer that it could not reach for down, and so saw no leader for that peer's shards.

**The fix.** Each node says whom it does not hear. The node that is asked fetches a missing status by way of one that hears its owner. Two nodes that answer and do not hear each other are the problem `link_cut`, from whichever node it is seen. A link whose round trip takes over 1 s counts as cut, since a second tester got the same answers with one. A node of 94be405 relays nothing. Splits, erasures and an accepted loss still go by direct answers alone.

**The test.** `TestEveryNodeCallsACutLinkDegraded` and `TestStatusCountsAChokedLinkAsCut` in the simulation.
