# `status` was healthy while no reading came

**Who found it.** A tester, which was a model, found it while it tested `status`, the alerts and `explain` on 94be405.

**How it showed.** 200 meters were imported with too high a counter. None of their 800 frames was delivered, and `status` exited with 0.

**The cause.** It looked only at a list of reasons, which lacked `counter_too_old` and `unconfirmed`.

**The fix.** Both are now problems. `too_damaged` shows as `readings_lost`, once a meter's next reading has come. `counter_used` is left out, since a station's backlog of readings that others delivered gets it too.

**The test.** `health.TestTrafficProblems`, "counters too high" and "counters too low".
