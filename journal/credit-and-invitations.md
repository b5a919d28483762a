# Credit and invitations

**Problem.** One slow leader cost the whole cluster. Each node could send it 2,048 reports or more, whatever its pace, so its queue grew with the cluster. It stored requests whose sender had given up after 2 s, and stations sent those again.
One acknowledgement made a station resend all that it held. On 24 machines, 4M refused reports made 40M refusals.

## Who counts the credit

I began with a grant in each answer, which the leader would divide among its senders. That needs the leader to know how to divide it, says nothing when the leader is dead or its link is thin, and does not work beside 0.7.
But the answers are a grant already. If each node keeps in flight what the shard has stored for it in 1.1 s, all together queue 1.1 s of the leader's pace. So the sender counts, and nothing changed between nodes. The explicit grant was not built.

The deadline needed no field either. A request carries the sender's monotonic time, which the mesh already turns into the leader's. A field of time left would have missed the time in sockets, which on a starved node is much of the wait.

| choice | why |
|---|---|
| 1.1 s, and not half a second | The node's own limit is 750 ms. A tighter credit would refuse an even overload shard by shard, before lots could close, and so part the copies of a transmission. |
| It binds only after 1.5 s of waiting | A shard that has stored nothing during an election has a pace of zero. The failover would be refused. |
| The controller adds up all shards, and no longer takes the median | Credit bounds what a slow shard adds. |
| A station's part is counted over the allowed wait | Counted by the pulse, a flooding station took half of what was freed in each, and 373 of the others' 2,000 reports were refused in the unit test's model. Now under 100 are. |

## When a station offers a report again

A time in the refusal can only be a guess, since new reports keep coming and the leader may move. Probes by each station would cost more than the reports where a station has one for each shard every 2 s, as with 96 shards.
So the node counts what it has refused on each stream, and invites so many back while the shard has under half of its credit in flight. Live reports use the other half. That replaced the station's hastened retries, and three rules that widened and narrowed its window beside waiting shards.

## Measured

Twelve nodes of a quarter of a core took 42,000 reports a second, their capacity, for 25 s. One had half of that CPU. Each row is one run on a shared machine, with a clean audit. The new nodes also move leaders away from a slow node.

| nodes and stations | reports refused | refusals for each | stored again | the backlog outlasted the load by | recovered in time |
|---|---|---|---|---|---|
| 0.7 | 81,696 | 4.7 | 7.6% | 19 s | 93.1% |
| New | 32,342 | 1.3 | 1.1% | Under 4 s | 97.4% |
| New nodes, stations of 0.7 | 24,128 | 3.6 | 0.5% | Under 4 s | 98.5% |

The machine's speed drifted by a fifth between runs. With a third of a core each and about 90,000 a second, 0.5% were stored again and the backlog outlasted the load by 8 s.

A usual report takes 1,566 instructions from its batch to its receipt, against 1,582 before. That is `BenchmarkUsualReport` under cachegrind, without the runtime's own work.

**What failed.** At first the credit was 1.1 s at all times. In an even overload it then refused beside the lots, and refusals doubled, from 5,000 to 10,000 a second. It is now 2 s while the node refuses for its own limit, and they are as few as with no credit.
