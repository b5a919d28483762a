# One cut link between nodes kept forwarders from starting

**Found** by a tester, which was a model, while it tested the fixes of the clients and forwarders on fad90bec. No release had it.

**How it showed.** With four nodes and one link cut, 8 of 12 restarted forwarders stored nothing for a minute, and logged nothing.

**Cause.** A ticket from either end of the link lacks the other end's clock, so that node's shards refuse it. The client moved on by one node at each call, and a try is two calls. So every ticket came from the same two nodes.

**Fix.** Each method goes round the nodes by itself, so a refused call gets every node's ticket in turn. Repeated refusals go to `OnRetry`.
The ends of the link could refuse to give tickets, [as they do for imports](one-cut-link-fails-imports.md). But a confirmation names one shard, so their tickets mostly serve.

**Test.** `TestARefusedCallTriesEveryNodesTicket`.
