# A lost machine or link left seconds of traffic in doubt

**Found** by a tester, which was a model, on db888d70.

**How it showed.** At 1,000 readings a second, a freeze left about 3,150 in doubt, and a lost link to the network server about 6,600. Over 95% had never been sent.

**Cause.** A node went on counting readings as sent to a silent forwarder until the standby's claim listed them. A forwarder that was alive could give nothing back once it had been fenced.

**Fix.** A node sends no more to a forwarder that it has not heard for 400 ms. The freeze then left 349 in doubt.
A live forwarder is [relieved](../standbys.md#a-trial-before-a-takeover) before it is fenced. It also gives back a network server's unanswered frames, which it would have sent again itself.

**Also considered.** A smaller window would have slowed every backlog. A release after the fence would need a new rule in the shards, and its readings would come after the successor's.

**Cost.** A forwarder whose messages to a node pause for over 400 ms gets its readings that much later. Each entry that carries a grant takes one more lock on the node.

**What is left.** What a dead forwarder had in hand stays in doubt: up to 4,096 readings a shard, if it had a backlog. Late readings that a relieved forwarder had set aside in an earlier round are on the list already, and stay there for a replay.

**Tests.** `TestAFrozenForwarderIsSentNothingMore` and `TestAForwarderThatLosesItsWayToTheNetworkServerGivesBackWhatItHolds`.
