# A closed home folder kept the PostgreSQL forwarder from connecting

**Found** by a tester, which was a model, on eefb2a3c. Release 0.6 does not have it.

**How it showed.** With `sslmode=verify-full`, and a `HOME` that its user could not enter or that was `/dev/null`, the forwarder could not connect. The systemd unit has `ProtectHome=yes`, which closes the home that `useradd --system` names.

**Cause.** Any failure to open `~/.postgresql/root.crl`, except its absence, failed the handshake.

**Fix.** That file is used only if it can be seen to exist. One that exists and is unreadable is still refused, and so is a named one.

**Test.** `TestADatabasesCertificateIsJudgedAsLibpqDoes`.
