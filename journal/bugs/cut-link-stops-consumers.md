# One cut link failed subscriptions, and left a planned stop in doubt

**Found** by a model that tested the core on db888d70.

**How it showed.** With one link cut, a forwarder that got SIGTERM left up to 82 readings in doubt. New subscriptions failed with "the shards' leaders keep changing".

**Cause.** An end of the link held a command for the other end's shards for 5 s, which was all the time that the forwarder had. It also gave consumer tickets that lacked the other end's clock.

**Fix.** Once a link has been cut for 3 s, its ends give up a command whose leader they do not hear, and the client asks the next node. Their consumer tickets have the other end's clock, [from a third node](cut-end-gives-consumer-nothing.md).

**Also considered.** A go-between could pass commands on, but it would repeat one after its caller had withdrawn it. Refusing after 2 s failed calls that a new connection was just about to save, as `TestLateCopyOfACommandUndoesNothing` showed.

**Cost.** An end of a cut link also refuses, rather than waits, during a real election.

**Test.** `TestAnEndOfACutLinkSendsConsumersElsewhereAtOnce`.
