# The first rotation cut off a holder that only a lost disk knew

**Who found it.** A tester, which was a model, found it while it tested the guards and limits of 94be405.

**How it showed.** A job read from one node, which then got a new disk. `rotate` did not list the job, and cut it off.

**The cause.** Until the first rotation, nodes told one another of no holders. [Another fix](nightly-credential-no-warning.md) ended that for consumers and admins, and so made the script pass, but not for stations.

**The fix.** They tell of all holders from the start. A status with detail has one more row for each station.

**The test.** `roster.TestEachCredentialOfAnIdentityIsToldOfBeforeAnyRotation`.
