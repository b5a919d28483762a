# A station with a new credential never counted as gone

**Who found it.** A tester, which was a model, found it while it tested `status`, the alerts and `explain` on 94be405.

**How it showed.** A station was revoked, got a new credential, worked, and went away. `status` stayed healthy.

**The cause.** Any revocation of its name was taken for a retirement.

**The fix.** A station is retired only if it has not reported since its last revocation.

**The test.** `health.TestTrafficProblems`, "one was reissued". Its case of a retired station now gives the revocation a time, as every real one has.
