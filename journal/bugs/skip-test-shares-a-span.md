# A test of skipped readings failed by chance

**Who found it.** A model saw `TestATableAndATopicGoOnPastLostReadings` fail once, and another traced it.

**How it showed.** `consumers skip` said that the topic's consumer "has confirmed shard 7 only up to 0: let it come to 6 first".

**The cause.** The test was wrong. It gave the topic's consumer the span that the command had printed for the table's, which begins where that one had confirmed. Forwarders confirm once a second, so the test's kill could fall between their confirmations. The refusal was right.

**The fix.** Each consumer is given the start that the alert names, as an operator would give it. The workload, the kills and the assertions are unchanged.

**The test.** With the table's forwarder made to confirm before the kill, and the topic's not, the old form failed and the new one passed.
