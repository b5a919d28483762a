# A node that had been cut off served erased readings

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it tested the meters' state machine.

**How it showed.** Meters were erased while one node was cut off. In 11 of 12 cuts, that node gave their payloads to a consumer as the link healed.

**The cause.** An erasure waits only three seconds for such a node. A follower counted as current on its first contact, if it was under 256 entries behind.

**The fix.** A replica that has been without a leader, or without turns, answers no reader until it has applied what the leader had committed on its return. After a second or more it also listens for half a second first, since the first messages may be old ones. A leader need not wait. Readers go to another replica meanwhile.

**The test.** `simulation.TestNoReplicaGivesAnErasedReadingAsItReturns`. No test covers the replica that had no turns.
