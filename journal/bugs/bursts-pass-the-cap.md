# Bursts, savings and leap years passed the cap on wrong deliveries

**Found** by a model that checked the manual's sum against the code of 8a898b7b. Earlier testers, also models, had named the leap year and the bursts. 94be405 has the first two, and the third without the surplus.

**How it showed.** Only in arithmetic, for stations that spend all that the budget allows.

| case | a year could risk |
|---|---|
| A year of 366 days | 0.001002 |
| 30,000 readings a second that come in bursts, as from meters that all send at once, or from backlogs | Nearly 0.0015 |
| 1,024 shards, whose buckets for `plain` have filled in earlier years | 0.0019 |

**Causes.** The sum had no slack. A shard earned by the higher of its steady rate and half of its readings in each 200 ms, so the quiet before a burst earned, and then the burst earned again.
And only the opening balances shrank past 48 shards. The capacities did not, on the ground that only income fills them. That bounds the mean over all years, but no single year.

**Fix.** The candidates' share is 60% in place of 70%, and nobody gets the difference. The other shares stay, since `plain` needs most of its own, and a starved clean copy is refused.
Readings earn only once they are 72 hours of the steady income ahead. That lead is kept in memory and begins at zero, so a restart, a split or an election can only lower the income.
A cluster's buckets for `plain` hold no more than those of 48 shards, or more in proportion to its rate. Nothing stored has changed, so this needs no level.

**Cost.** These are from `sim score` on 100,000 random readings with `--noise 0.1`.

| log | lost | recovered before | and after |
|---|---|---|---|
| `full`, normal | 4,162 | 2,277 | 2,277 |
| `full`, storm | 32,526 | 23,014 | 23,009 |
| `lean`, normal | 4,153 | 1,988 | 1,987 |
| `lean`, storm | 32,603 | 21,331 | 21,325 |

A storm at over 60,000 readings a second loses its least likely candidates sooner, once five minutes' savings are gone. That was not measured.
With 384 shards for 27M meters, `plain`'s buckets stay at the 80 trials that they open with. So a `plain` frame is not believed there if over 40 meters share its address, where before it was after some weeks.

**What the sum leaves out.** A failure is charged for every meter at its address, but stakes at most 64 trials, with as many again in the bucket. So an address with 1,024 meters can leave each of its shard's buckets 896 trials in debt as a year ends.
That is 0.0000013 for each such shard, which the room for restores covers even if 48 have one. [A third restore](restore-refills-plain.md) stays open.

**Tests.** `hosted.TestTheCapHoldsWithAnyNumberOfShards`, `hosted.TestReadingsEarnByTheirMeanRateHoweverTheyAreBunched` and `verify.TestManyShardsSaveNoMoreForPlainThanFew`.

That debt, and what this fix cost small shards, had [a later fix](crowded-address-plain.md).
