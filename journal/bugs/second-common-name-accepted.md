# A database was accepted by its certificate's second Common Name

**Found** by a tester, which was a model, on eefb2a3c. Release 0.6 does not have it.

**How it showed.** A certificate for `/CN=elsewhere/CN=localhost` passed `verify-full` for `localhost`. Both `psql` and release 0.6 refused it.

**Cause.** Go gives the last Common Name, and libpq goes by the first.

**Fix.** `checkName` takes the first.

**Test.** `TestADatabasesCertificateIsJudgedAsLibpqDoes`.
