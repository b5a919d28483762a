# Reading to the end could hide a handler's error

**Found** as a lead, by a model that read the client's code. A test then showed it.

**How it showed.** With `ToEnd`, a shard that has reached its end goes on until the others have. If its handler failed just as the last one did, the call returned nil. A subscription then left that batch in doubt without a word.

**Cause.** Reaching the end cancels every shard, and the first error to come back was taken for the result.

**Fix.** Readers and subscriptions return the handler's first error in place of nil.

**Test.** `TestReachingTheEndHidesNoHandlersError`.
