# Each start adds risk for every replica

**Who found it.** A reviewer, which was a model, while it checked the risk's arithmetic on 7e19c7aa. 94be405 has it too.

**How it showed.** With 384 shards on three nodes, the 6,000 starts that the manual allows give 0.00106 a year.

**The cause.** Only `plain`'s opening balances shrink past 48 shards.

**The fix.** The balances for tags now shrink likewise, and so does every reserve that is a part of them. A shard that is one in *n* opens with min(1, 48/*n*) of them.
The live shards' 1/*n* add up to 1, however unevenly they were split, so a start adds at most 48 × 3.2 × 10⁻¹¹. [The sum](../budget-surplus.md#no-risk-is-spent-twice) then holds for any cluster.

Scaling by the cluster's first shards, as `plain` does, would not have been enough: `plain`'s buckets come back from the log, and these are new at each start. So a replica gives back what its splits leave it no right to, before it first leads.
The capacities stay, since income alone fills them. With 1,024 shards a new bucket could not pay for one step of a far search, so past 768 the steps are shorter.

**The same mistake in the income.** Each shard earned by the highest of its share of 30,000, its sessions, and half of its readings in 200 ms. A shard that chance had given more earned more, and the others no less.
With 27M meters and 60,000 readings a second, that made 0.00102 a year in 48 shards, and 0.00111 in 1,024. Each count now has three standard deviations taken off. The figures are sums over the Poisson distribution, in the test below.

A tester, which was a model, then checked the sum on bb23cacf. It saw that replaced and pending sessions earned too, so that one rejoin of 27M meters in a year gave 0.00102. A meter now earns once (`shard.TestAMeterEarnsOnceWhateverItsSessions`).
For that, a replica passes over its directory once, when it first leads. The tester also found that [a restore refills `plain`'s buckets](restore-refills-plain.md).

A paused leader also filled its buckets while its successor earned, by up to five minutes of income each time. Income now ends a second after a leader last renewed it (`verify.TestALeaderThatIsPausedStopsEarning`).
At most that second can be earned twice, and the sum's margin is over 12,000 seconds of the whole cluster's income.

**The cost.** After a start, a cluster of over 48 shards has the savings of 48 until income fills its buckets. One that earns by its readings earns a little less: 8% less at 300,000 a second in 48 shards. Nothing stored has changed.

**The tests.** `verify.TestAStartAddsNoMoreRiskWithManyShards`, `verify.TestTheSmallestShardCanPayForEveryKindOfTrialAsItStarts` and `hosted.TestTheCapHoldsWithAnyNumberOfShards`.
