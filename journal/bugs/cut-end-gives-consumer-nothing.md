# A consumer that reached only an end of a cut link got nothing

**Found** by a model, as a tester of the fix for [cut-link-stops-consumers](cut-link-stops-consumers.md), which caused it. No release has it.

**How it showed.** With the link between nodes 1 and 2 cut, a known subscription started with `--server` naming node 1 alone. It failed with none of its 300 readings. Release 0.6 gave it all of them.

**Cause.** An end of the link refused every consumer ticket, since it lacked the other end's clock. A subscription needs one to start, and so does each confirmation.

**Fix.** It asks a node that hears the other end for its clocks, with the new call `Peer.GetClocks`. It never refuses.

**Cost.** Such a ticket takes one more round trip. Release 0.6 does not know the call, so while every third node runs that, the ticket lacks a clock, as it did then. Calls for the other end's shards still need another node.

**Test.** `TestAnEndOfACutLinkSendsConsumersElsewhereAtOnce`.
