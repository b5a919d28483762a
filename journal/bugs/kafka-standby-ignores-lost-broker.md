# A Kafka standby never takes over from a forwarder that has lost one broker of several

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault. The active forwarder loses its link to one of three brokers, which stays the leader of its partitions. The standby reaches all.

**How it showed.** At most 2 of 500 readings were stored in 100 s. `status` names no trouble with the target.

**Cause, mostly from reading.** `internal/forward/kafka/topic.go`, `Reach`, succeeds if any one broker answers, but a transaction needs every partition's leader and the coordinator.

**What would be right.** `Reach` tries each broker that a transaction needs.

**Test.** `experiments/finds`: `TestFinds/kafka-standby-ignores-lost-broker`, which is expected to fail.
