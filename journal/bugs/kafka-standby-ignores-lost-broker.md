# A Kafka standby never took over from a forwarder that had lost one broker of several

**Found** by a model, as a tester.

**How it showed.** The active forwarder lost its link to one of three brokers, which stayed the leader of its partitions. At most 2 of 500 readings were stored in 100 s, and `status` named no trouble.

**Cause.** `Reach` succeeded if any one broker answered.

**Fix.** It asks all seeds at once for the partitions' leaders and the coordinator, and then logs in to each of those. A broker with no such role does not count.

**Cost.** A look makes a connection to each seed and each needed broker, and may take twice as long.

**Test.** `kafka.TestATopicIsWithinReachOnlyIfEachBrokerThatATransactionNeedsIs`, and `TestFinds/kafka-standby-ignores-lost-broker`.
