# `sync --once` did not end if its credential expired

**Who found it.** A tester, which was a model, left it as a lead while it tested `sync` on 03077ee7.

**How it showed.** A credential that had expired was refused at the start. With one that expired after the start, the command went on trying until it was killed.

**The cause.** Nodes refuse such a credential in the handshake, and a failed handshake has the code of an outage.

**The fix.** When no node can serve it, a single round looks at its credential's file, and ends if that has expired. A `sync` that follows its server still waits for a renewal.

**The test.** `metersync.TestASingleRoundWaitsForTheClusterUntilItsCredentialExpires`.
