# `status` stopped offering `vouch` after a minute

**Who found it.** A model, testing the operator's tools on 8a898b7b.

**How it showed.** After a power cut on four nodes, one stayed off. For a minute `status` named it and offered `vouch`. Then it only said to check the network, and the manual's next step is `accept-loss`.

**The cause.** The advice went by a group's placement. A dead node leaves that at once, but keeps its vote until the group has a leader.

**The fix.** The advice also goes by the replicas' voters, and counts every silent node if no replica knows any.

**The test.** The case "the node that they wait for has been marked dead" of `TestAssess` in `internal/ops/health`.
