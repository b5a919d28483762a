# Four untrue answers

**Who found it.** They were known from the journal (U13), at 94be405.

**A node that is cut off raised the critical alert.** It sees no leader, and cannot know whether the others serve. Each node now exports how many nodes answered it, and `ReweaveDataAtRisk` believes only those that reach the most, as the command does.
A minority's `no_leader` also says that it is one. The test is in `deploy/prometheus/alerts_test.yml`.

**A fleet that sends in bursts is called silent.** This is open. Until the next burst, its pause gives the cluster the same input as a dead network. So no rule is right for the first pause.
Learning the usual pause was tried, as the shortest of the last three. Over a staged day, a fleet that sent each quarter of an hour was called silent in only 3 of 96 pauses. But a network that was down for ten minutes of each hour raised the alarm in only 3 of its 24 outages.
Waiting for the meters' intervals would put off the alarm for a real fleet from 30 s to half an hour.
Both would hide a loss to spare a false alarm, so the first was dropped, and the second was not built. `health.TestAFleetThatSendsInBurstsIsNotCalledSilent` is expected to fail.

**Meters that skip counters raise `readings_lost`.** This stays, and docs/report.md defines a loss so. A counter that was never sent and one that no station heard leave the same frames, so no fix exists. `commands.TestAMeterThatSkipsCountersLosesNoReadings` is expected to fail.

**An import whose first answer was lost counts new meters as known.** This stays, as the Go client's documentation says. The meters are stored rightly. Take two histories. In one, the first try stores a new meter and its node fails before it answers. In the other, another caller stores the meter at that moment, and the node fails before it stores anything.
The shards' logs are the same, and so is all that the client sees, yet the first should count as added and the second as known. Asking before the put does not part them either.
An attempt had the client count as added whatever followed a lost answer. In a staged case it then called a known meter added, and so it was dropped.
Only an id for each call, in the API and in the shards' replicated state, would part the two. That was not built, for one line that an import prints. `client.TestAMeterWhoseFirstAnswerWasLostCountsAsAdded` is expected to fail.

**How two of them ended.** A silence no longer claims that reports are missing, and `serve --silence-after` takes the longest usual pause from the operator. The old test demanded a healthy cluster with no such word, which nobody can tell from a dead network.
Its successor demands that with the flag, an alarm after the pause, and no claim of missing reports either way.
After a try whose answer was lost, the client counts the meters that turn out to be stored as `perhaps_new`. A try that never reached a node does not count, so a node that is down blurs nothing.
