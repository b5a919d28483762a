# An overloaded leader was sent each request a hundred times

**Found** in [a profile of deep overload](../single-cache-misses.md) before 94be405 (H2).

**How it showed.** The router sent many requests again, and throughput halved.

**Cause,** from reading. A leader declines requests while too many entries wait. The router sent each of them again every 20 ms, whole, for the 2 s that it lasts.

**Fix.** Each decline adds 10 ms to the pause, up to 200 ms. A new leader, link or detour is still tried at once. The overload was not measured again, so this may not be the only cause.

**Test.** `TestARequestThatIsAlwaysDeclinedIsResentEverMoreSeldom`.
