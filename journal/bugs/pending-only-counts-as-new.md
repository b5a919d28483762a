# A meter with only a pending session counted as new

**Who found it.** A tester, which was a model, suspected it while it tested the registry on 3da840a6. A unit test confirmed it.

**How it showed.** The cluster had only a meter's pending session. An import then named that again, beside a current one at counter 4. The frames below 4 were refused.

**The cause.** A meter counted as new if its home listed only sessions of the call. That is also so for the repeat of a first import that has stored just the pending session, and the two looked the same.

**The fix.** A first import stores the session that closes counters before the meter's others. So a pending session that has a row shows a meter that was known.

**The cost.** A call with such a new meter takes one more round of commands.

**The test.** `registry.TestAMeterWithOnlyAPendingSessionIsKnownToACallThatRepeatsIt`.
