# One odd call made `status` report a rotation for good

**Who found it.** A tester, which was a model, found it while it tested the guards and limits of 94be405.

**How it showed.** After one `GetStatus` with `authority_step` 1000, `status` said that all credentials would stop working.

**The cause.** The nodes took any step, and stored and spread the highest.

**The fix.** A node refuses a step that is over one past that of the caller's certificate. `credential rotate` needs a credential of the present step, so it never sends more.

**The test.** `TestAStepThatNobodyCanHaveTakenIsRefused` in `test/commands`.
