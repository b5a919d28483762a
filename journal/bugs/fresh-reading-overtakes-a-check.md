# A fresh reading overtook older ones that were being checked for erasure

**Found** by a tester, which was a model, when a test failed once under the race detector. It was not shown on real processes.

**Cause.** Aged readings waited in a datagram for their shard's answer. Once the server had answered another datagram of that gateway, newer frames went past them. A server drops a frame that its meter's next one has overtaken.

**Fix.** A gateway sends nothing new while one of its overdue datagrams must wait. After 3 s those readings are withheld, which frees the gateway.

**Test.** `TestReadingsWaitInOrderWhileTheirShardCannotBeAskedAboutErasures` has a second case, which failed in both runs without the fix.
