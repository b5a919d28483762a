# With `sslmode=verify-ca` and no `root.crt`, the forwarder trusts any public certificate for any name

**Found** by a tester, which was a model. Release 0.6 has it too.

**How it showed.** The URL said `sslmode=verify-ca`, and the forwarder's home had no `~/.postgresql/root.crt`, as when a service runs under another user. The server's certificate was for `stranger.example`, from an authority in the system's list (`SSL_CERT_FILE` stood in for that).
`psql` refused to connect. The forwarder stored all readings there, and logged no warning. With the operator's own `root.crt` it refused too.

**Promise.** docs/forward.md, "PostgreSQL": `sslmode` works as usual.

**Cause.** `verifyAsLibpq` in `internal/forward/postgres/tls.go` passes on a nil `RootCAs`, which Go takes for the system's list, and that mode checks no name. libpq fails if the file is missing.
`verify-full` also falls back to the system's list, but does check the name. `PGREQUIRESSL=1` is ignored, so the forwarder connects in the clear where `psql` refuses. Those two were seen once.

**Script.** `experiments/finds/testdata/clients4/verify-ca-trusts-any-public-certificate`.

**Fix.** With no root certificate, the handshake fails in both modes, as it does in libpq, and the error names `sslrootcert`. Each new connection looks for the file again, so readings only wait. `PGREQUIRESSL=1` stands for `sslmode=require` if nothing else gives a mode.

**Cost.** A forwarder with `verify-full` that relied on the system's list now needs `sslrootcert=system`. Keeping that fallback was considered, but it lets a public authority stand in for an operator's own in silence.

**Tests.** `TestADatabasesCertificateIsJudgedAsLibpqDoes`, `TestTheOlderVariableRequiresTLSUnlessAModeIsGiven`, and the script.
