# The forwarder trusted a database whose certificate was revoked

**Who found it.** A model, testing the connectors on db888d70.

**How it showed.** With `sslmode=verify-full` and a list in `~/.postgresql/root.crl`, `psql` refused the server, and the forwarder gave it 100 decrypted readings. `sslcrl=` in the URL failed the login.

**The cause.** TLS was left to pgx, which knows no such lists.

**The fix.** `parseConfig` gives every host its own check of the certificate, for `forward`, `restore` and `explain` alike. It reads the lists at each handshake, from the places that libpq uses, and wants a current one for each certificate of the chain. A damaged file is refused, though libpq passes over it.
Go's newer parser refuses lists of version 1, which `openssl ca -gencrl` makes, so the older one is used.

**The cost.** A list that has expired now holds readings up, as it stops `psql`. An open connection is not checked again. Go ends a chain at the first certificate that the root file has, so authorities above that one are not looked up in the lists.

**The test.** `TestADatabasesCertificateIsJudgedAsLibpqDoes` in `internal/forward`.
