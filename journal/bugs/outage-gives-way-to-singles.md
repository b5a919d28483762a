# At 12% loss, an outage's counters still gave way to single losses

**Who found it.** A tester, which was a model, found it on real processes of e7e23713, while it tested late frames.

**How it showed.** A meter sent every 10 s, and lost 12% of its frames, never two in a row. A station handed in 100 consecutive frames four days of counters later, and all got `counter_too_old`. At 2% loss all were delivered. 94be405 has it too.

**The cause.** [The first fix](outage-gives-way-to-single-losses.md) took a page with 16 open counters of 128 for an outage. At that loss about half of the ordinary pages have as many, and the oldest of them all went first.

**The fix.** An outage is eight counters in a row, even if a page's end has cut them. The rule needs format level 4.

**The test.** `counters.TestManySingleLossesAreNoOutage`.
