# A forwarder kept its old certificate or password

**Found** as a lead by a tester, which was a model, while it tested the clients and forwarders on 001dc447.

**How it showed.** After a client certificate or `.pgpass` had been renewed, the next connection still used the old one. Readings then waited until someone restarted the forwarder.

**Cause.** The files were read only at the start.

**Fix.** Each connection reads them again, and uses earlier ones if it cannot.

**Tests.** `TestARenewedClientCertificateIsShownAtTheNextConnection` and `TestAChangedPasswordFileIsReadAtTheNextConnection`.
