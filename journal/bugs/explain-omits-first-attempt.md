# `explain` left out a damaged first attempt

**Who found it.** A tester, which was a model, found it on real processes of 94be405, while it tested repair, `status` and `explain`.

**How it showed.** A first attempt was `too_damaged` and its retransmission came clean. `explain` left out the first in 20 of 20.

**The cause.** Damaged copies were compared with the rebuilt frame, which a clean reading lacks.

**The fix.** The frame is taken from the verdict of the reading's own report. It cannot be built from the reading, since its tag needs the key.

**The cost.** A second search of the shard's verdicts, for a clean reading.

**The test.** `commands.TestExplainShowsEveryCopyOfATransmissionAndNoOther`.
