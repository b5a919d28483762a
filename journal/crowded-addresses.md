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
