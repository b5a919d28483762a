# Packet loss beside a dead node made verdicts late

**Found** by a model that tested the core on 03077ee7. **It is open,** and loses nothing.

**How it showed.** One node was dead, and the links between the others lost 12% of their packets. Verdicts took up to 14.3 s. With 8% loss, the slowest took 10.1 s.

**Cause,** by the logs and the code. A few losses in a row silence a TCP connection for its backoff. The two nodes then take each other for lost, and replace the connection. Its handshakes and the elections cross the same link.

**What was tried.** A silent connection was kept for 4 s in place of 2 s. The slowest verdicts of two runs then took 12.3 s and 19.3 s.
Several connections to each peer might end it. That was not built, since the nodes rely on one ordered stream, and learn of lost messages from its end.

**Test.** `TestVerdictsOutlastLossBesideADeadNode` is the expected failure, under `lossy-link-beside-dead-node`.
