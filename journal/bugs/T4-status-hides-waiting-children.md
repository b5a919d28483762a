# `status` hid the children of a split that waited

**Who found it.** A tester, which was a model, found it while it showed the known bug T4 on 94be405.

**How it showed.** A parent was sealed, and its children had no leader. Their reports were refused, and `status` said that every shard took reports. It did not offer `vouch`.

**The cause.** The topology calls children live only once they serve, and `status` left out all others.

**The fix.** A child has a replica only after its parent is sealed. From then on `status` and `vouch` count the children in the parent's place. So a look that falls into the children's first election says `no_leader`, as in any other election.

**The test.** `health.TestChildrenThatWaitAreNamedBeforeTheTopologyCallsThemLive`.
