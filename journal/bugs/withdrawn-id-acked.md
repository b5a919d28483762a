# A report was acknowledged that had never been sent

**Found by** a model that tested the clients and the station agent on 94be405.

**How it showed.** A station withdrew reports, and used their ids again. About 110 of 250 acknowledged reports had no reading.

**Cause.** An answer names only an id, and the client gave it to whichever report had that id by then. A `MALFORMED` refusal dropped the new report in the same way.

**Fix.** A withdrawn report stays in flight until its node answers or its link ends. A new report with its id is not sent until then, since answers come in any order. An answer counts only for a report that is in flight on that link.
To refuse the id would have been simpler, but would break programs that reuse ids.

**Tests.** The three in `client/station_withdraw_test.go`.

**What failed.** The first version left a flag set in a recycled report, so a later one waited for ever. The tester's script hung, and the seeded test now covers that.
The script passes with only one acknowledged report, since it withdraws each sooner than two answers can come. The seeded test is the stronger check.

**Cost.** Withdrawn reports keep their places in the window until they are answered.
