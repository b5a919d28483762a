# Kafka's topics got too few replicas while brokers were down

**Found** by a tester, which was a model, while it read the forwarders on 94be405. It was shown only against franz-go's broker, with staged metadata.

**How it showed.** A first start with two of three brokers down made topics with one replica, and said nothing. That broker's loss would have taken readings that the cluster had deleted.

**Cause.** Kafka lists only the brokers that are up, and the forwarder counted those.

**Fix.** It also counts the brokers that other topics name as replicas, and makes no topic while too few are up. A first start then exits with that reason.
A broker that is down and holds no topic which the forwarder may see still goes uncounted. Its cluster's metadata is then that of a smaller one, so the manual says to check a new topic.

**Test.** `TestBrokersThatAreDownCostANewTopicNoReplica`.

**Open, as `topic-with-too-few-replicas`.** `kafka.TestBrokersThatAreDownAndHoldNoTopicCostANewTopicNoReplica` is the expected failure for the brokers that go uncounted.
