# `status` left out the risk of `plain` frames

**Who found it.** A tester, which was a model, found it while it tested `status`, the alerts and `explain` on 94be405.

**How it showed.** 200 frames failed their MIC. The metrics showed 0.06 expected wrong deliveries a year, and `status` showed 0.

**The cause.** Those trials went straight to the metrics, and were not in the node's status.

**The fix.** They are in the status, from which both take them. The JSON has a field of its own, `expected_wrong_plain_per_year`, so the old one keeps its meaning.

**The test.** `health.TestTheRiskOfPlainFramesIsShown`.
