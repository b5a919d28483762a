# No critical alert fired when every node was down

**Found** by a model that tested the operator's tools on 94be405, with a real Prometheus.

**How it showed.** With all three nodes down for two hours, only a warning fired.

**Cause.** Every critical rule went by the nodes' own metrics, and has no value once those have gone.

**Fix.** `ReweaveNoNodeAnswers` is critical, and fires after two minutes.

**Test.** `deploy/prometheus/alerts_test.yml`.
