# Two Kafka forwarders cut each other off without end

**Found** by a model, which read the manual's warning against it.

**Cause.** Between two forwarders without `--standby`, the target decided. Kafka lets the latest connection win, and each connected again.

**Fix.** The earlier one stands by. It does not exit, so it still carries on if the later one dies. It costs nothing.

**Test.** `TestTheEarlierOfTwoKafkaForwardersStandsBy`.
