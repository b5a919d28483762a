# An expired credential ended the relay

**Found by** a model that tested the clients and the station agent on 94be405.

**How it showed.** An agent whose credential had expired exited at its next start. The network server got nothing, and nothing was spooled.

**Cause.** `client.NewStation` refuses such a credential, and the agent took that for fatal. A clock that starts too far ahead did the same.

**Fix.** The agent logs the error, relays and spools, and looks at the file and the clock again each second.

**Tests.** `TestAnExpiredCredentialIsWaitedOut` in `internal/station`.
