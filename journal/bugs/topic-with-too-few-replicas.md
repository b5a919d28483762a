# Kafka's topics got too few replicas while brokers were down

**Found** by a tester, which was a model, while it read the forwarders on 94be405. It was shown only against franz-go's broker, with staged metadata.

**How it showed.** A first start with two of three brokers down made topics with one replica, and said nothing. That broker's loss would have taken readings that the cluster had deleted.

**Cause.** Kafka lists only the brokers that are up, and the forwarder counted those.

**Fix.** It also counts the brokers that other topics name as replicas, and makes no topic while too few are up. A first start then exits with that reason.

That missed brokers which hold no topic that the forwarder may see. So it now asks for three replicas first, and for fewer only when it is refused. By Kafka's `StripedReplicaPlacer`, a KRaft controller also places replicas on registered brokers that are down.
If no topic of transactions is listed yet, it asks for no fewer than `transaction.state.log.replication.factor`, which is 3 by default. Kafka would run no transaction with fewer brokers anyway. No real Kafka was run.

**Tests.** `TestBrokersThatAreDownCostANewTopicNoReplica`, `TestBrokersThatOnlyTheControllerKnowsGetReplicas` and `TestNoTopicIsMadeBeforeTheBrokersThatTransactionsNeed`.

**Open, as `topic-with-too-few-replicas`.** A broker that has never run is not registered, and nor is one that is down under ZooKeeper. If it holds no visible topic, and that setting is hidden or lowered, its cluster gives the same answers as a smaller one.
The smaller one must get its topics, as it does from 94be405, so no rule is right for both. `kafka.TestBrokersThatAreDownAndHoldNoTopicCostANewTopicNoReplica` is the expected failure.

**Fixed since.** The forwarder no longer guesses the cluster's size. It demands three replicas, or as many as `--replicas` says, of new and existing topics alike. The counting of brokers is deleted with its three tests, and the last test passes.
Two scripts of the testers run a single broker, so their copies now give `--replicas 1`.
