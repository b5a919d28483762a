# One cut link failed imports

**Found** by a model that tested clients' histories under faults on 94be405.

**How it showed.** With four nodes and one link cut, `meters import` said that a later call might have changed the meters, though there was none.

**Cause.** An end of the link gave tickets that lacked the other end's clock, and the client's round always asked the same two nodes for them.

**Fix.** `GetTicket` is `UNAVAILABLE` on a node that does not hear a fit peer which [the others hear](cut-link-evicts-a-node.md). It does not refuse for a node that is simply down, since that one leads nothing.

**Test.** `TestAnEndOfACutLinkGivesNoTicket`.
