# `sync` registered an erased meter again

**Who found it.** A tester, which was a model, found it while it tested the clients and connectors on 94be405.

**How it showed.** A device was deleted at the server and then erased, while a round waited out a rate limit. The round put its keys back, and its new readings were delivered.

**The cause.** A round put answers of any age.

**The fix.** The cluster leaves a removed meter out of `sync`'s first put, and names it. `sync` then asks the server again, and puts that answer. So the answer that brings a meter back is always later than its removal. A limit on an answer's age would only have narrowed the race.

**The test.** `registry.TestOldKnowledgeUndoesNoRemoval` and `metersync.TestAnAnswerFromBeforeAnErasureDoesNotUndoIt`.
