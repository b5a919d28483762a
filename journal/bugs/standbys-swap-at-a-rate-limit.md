# HTTP forwarders replaced each other at a receiver's rate limit

**Found** by a tester, which was a model, on db888d70.

**How it showed.** Behind nginx's `limit_req`, there were 3 to 9 takeovers a minute, and up to 15,687 of 30,000 readings ended in doubt.

**Cause.** A look counted any answer but 2xx as out of reach. The busy forwarder's empty batch got 429, and the standby's got through.

**Fix.** A 429, or a 503 with `Retry-After`, shows that the receiver is within reach. A look posts nothing while the receiver has asked for quiet. It costs nothing.

**Test.** `TestAReceiverThatSaysNotNowIsWithinReach`.
