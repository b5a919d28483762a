# `verify-full` refused a certificate made as in PostgreSQL's manual

**Who found it.** A model, testing the connectors on db888d70.

**How it showed.** The certificate named its host only in the Common Name. `psql` took it, and the forwarder exited.

**The cause.** Go wants a `subjectAltName`.

**The fix.** `checkName` takes the Common Name if the certificate has no `subjectAltName` of the host's kind, as libpq does. It does not under an authority with name constraints, since Go would not apply those to it.

**The test.** `TestADatabasesCertificateIsJudgedAsLibpqDoes` in `internal/forward`.
