# The HTTP forwarder kept a dead HTTP/2 connection

**Found** by a tester, which was a model, on db888d70.

**How it showed.** The connection died in silence during a backlog. The requests timed out after 2 minutes, and no later one got through in 11 minutes.

**Cause.** A write was blocked on the full send buffer, so the transport never took the connection for idle. Each new request queued behind that write.

**Fix.** The forwarder closes all of its sockets after a failure. It costs nothing.

**Also considered.** `WriteByteTimeout` starts again after any progress. It would close either up to twice as late as the requests' timeout, or early on a receiver that is only slow.

**Test.** `TestAConnectionThatDiedInAWriteIsNotUsedAgain`.

**It came back** when the forwarder learnt to halve a batch that is turned down. A batch that had timed out was halved on the same dead connection, and each half waited two minutes more. The tester's script showed that.
A timeout now ends the round, and only lowers the next size. `TestABatchThatHasTimedOutIsNotHalvedOnTheSameConnection` covers it.
