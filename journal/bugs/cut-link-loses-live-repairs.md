# One cut link kept copies from meeting

**Found** by a model that tested the core on db888d70.

**How it showed.** With the link between two of three nodes cut, 607 of 800 frames gave readings. Each had two copies, one with a damaged address.

**Cause.** Copies in different shards meet at their channel's gatherer, and each node chose that among the nodes that it heard itself.

**Fix.** Each node chooses among those that it or one of its peers hears. Strays, and the search's questions about senders, go round a cut link in a `mesh.Relayed`. A held stray is sent again when a way or its connection changes.

**Also considered.** Gathering only at nodes that hear all the others needs no new message. But two cut links among four nodes leave no such node, and one among three puts all the work on the third.

**Cost.** With sound links, a stray costs one map lookup more. After a node's death its channels move one beacon later. Release 0.6 ignores the new message, so the fault remains while an end of the link, or every node between them, runs 0.6. Two nodes that have no peer in common still choose differently.

**Tests.** `TestCopiesMeetAcrossACutLink`, `TestCopiesMeetThoughALinkIsCutAsTheyCome` and `TestAnOlderNodeRelaysNothing`.
