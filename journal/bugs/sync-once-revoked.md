# `sync --once` never ended with a revoked credential

**Who found it.** A tester, which was a model, suspected it from reading `sync` among the fixes after 94be405.

**How it showed.** The command logged the refusal and tried again for ever, so a scheduled job never failed.

**The cause.** Of the refusals of a credential, only that of a wrong role counted as lasting.

**The fix.** `--once` and `--confirm-keys` end with the cluster's reason. A `sync` that runs as a service still waits for a new credential in its file, and fails `/readyz` meanwhile.

**The test.** `metersync.TestASingleRoundEndsIfItsCredentialIsRevoked`.
