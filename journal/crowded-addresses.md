# How many meters may share an address

A `plain` frame stakes a trial on each meter at its address that expects its counter. With hundreds of them in step, [one stranger's frame stopped the crowd](bugs/one-stranger-stops-a-crowd.md), and [three stopped the whole shard](bugs/crowd-debt-stops-whole-shard.md).
The cap on risk leaves no room for larger buckets, so the registry now refuses the crowd.

The plan was a limit of 128, and of 16 beyond 384 shards. It had been tried with few shards and with 1,024. Running the three tests for each crowd up to 200 showed that it fails in between. These are the smallest crowds that failed:

| shards | a pair after one stranger | another address, after two | a frame with no stranger | the limit |
|---|---|---|---|---|
| 192 | over 200 | 159 | over 200 | 85 |
| 384 | 121 | 79 | 161 | 42 |
| 1,024 | 46 | 29 | 61 | 16 |
| 4,096, as after splitting one shard further | 12 | 6 | 16 | 4 |

The second column follows a bucket's opening balance, which is 30,720 trials over the shards. So the limit is about half of that, and at most 128. Random addresses under one prefix put about ten of 27 million meters together.
A fleet of hundreds of millions on 1,024 shards needs more than one prefix.

The limit counts meters of every profile, because any may send `plain`. A shard that the cluster began with does not know its share, so each put tells it.
A split that would lower the limit below a crowd is refused. Crowds from before level 5 stay, and their meters can still get new keys there. Enough foreign frames still empty a bucket at any address.

## Crowds that the limit does not stop

Two kinds were left: crowds from before level 5, and removed meters that return. Each could do two harms.

**Its strangers stopped other addresses.** The failure emptied the one bucket that every meter needs, and left its station so deep in debt that it was shut out everywhere.

| option | finding |
|---|---|
| A seventh bucket for crowds | It needs a stored format, and the sum has no room for its opening balance |
| Believe a few of the crowd's meters at a time, and go on while nothing fails | Unsound. Going on depends on the match, so a forged frame gets all *n* trials and pays for a few |
| Let a crowded shard buy more credit with its income | Sound only if the credit grows over a year, so the frames would expire for months |
| **Pay a large stake from the upper halves of all six buckets** | Chosen. No station owes it, and nothing stored changes |

That pool is three opening balances, where a bucket and its credit were two. So the credit went, and with it 0.000007 of the sum, three times over.
With 384 shards, 240 meters in step are now believed in place of 160. Before, strangers among a crowd stopped a lone meter in the cases of `TestNoStrangersAtAnOldCrowdStopAnotherAddress`.

**It was too large to be believed.** One forged frame among *n* meters in step risks *n* trials under any rule that delivers their frames, so no rule can mend that. Such a crowd must not exist.
A removed meter may now return only while the four buckets that the surplus refills can pay the stake, and `cluster finalize` refuses a larger crowd. With up to 60 shards that limit is level 4's own, so no upgrade is refused there.

Strangers in step with a crowd can still stop that crowd. The whole cap pays for 11 such frames a day among 1,024 meters.
