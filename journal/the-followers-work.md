# The followers' work

## The problem

`Apply` runs three times for each report, and was the largest item of its cost. The rule was to replicate a field only if losing it could lose, repeat or falsify a reading, and accounts, traces and the index of senders all break it.
So the question was how much of the followers' work could be done once, sampled, batched or put off.

**None of those was built. All that followers apply is 10% of the nodes' CPU in a storm and 16% near the limit, and no part that could leave them is worth over 1.5 and 2.2 points.**
What was built saves a twentieth of `Apply` in its benchmark, and a few tenths of a point with large shards. On small nodes it does not show.

## Where the state's time goes

These are shares of all the nodes' CPU, in percent, for all three replicas. The followers have two thirds of each row but the leader's own.
Three nodes had one core each of a busy virtual machine. Each column is one run, sampled for 8 s and summed by `experiments/followers/purposes.py`, and each audit was clean.

| | a storm | a storm near the limit | a normal day | why each replica does it |
|---|---|---|---|---|
| Meters, and reports a second | 1M water, 42,000 | 1M water, 165,000 with noise | 700,000 random, 59,000 | |
| µs a report, on whole nodes | 41.5 | 19.8 | 33.6 | |
| Decoding entries | 2.2 | 3.4 | 2.2 | The promises |
| Counters and digests | 0.6 | 1.0 | 1.2 | The promises |
| Standard frames, and decrypting | 0.9 | 1.7 | 1.3 | The feeds |
| Records and held copies | 1.2 | 2.4 | 1.3 | The feeds |
| Waiting for rows | 1.1 | 1.2 | 1.1 | |
| Checks, calls, and interrupts | 1.9 | 3.6 | 2.5 | |
| Index of senders | 2.1 | 2.9 | 0.3 | A copy with a damaged address may land on any node |
| Traces | 1.0 | 1.5 | 1.0 | A new leader needs them at once |
| Lessons for the models | 0.5 | 0.7 | 0.1 | Each node has its own models |
| Arrivals | 0.3 | 0.4 | 0.4 | As for the index |
| Garble | 0.2 | 0.2 | 0.8 | It takes four readings of a meter to learn again |
| Daily accounts, notes, and finding their places | 1.8 | 2.6 | 1.7 | Exact figures, and the mark on a late clean copy |
| Retries | 0.5 | 0.7 | 0.6 | Exact figures |
| Schedule, losses, ledgers and rescues | 0.7 | 0.7 | 0.9 | They are older than the feeds, and a reading carries its pause |
| The worst served | 0.2 | 0.3 | 0.4 | A new leader lists them at once |
| Telling the leader | 0.4 | 0.7 | 0.2 | Only the leader does |
| **All of `Apply`** | **15.6** | **24.0** | **15.9** | |
| **Of that, the followers** | **10.2** | **15.6** | **10.4** | |
| Checkpoints | 2.4 | 5.6 | 2.2 | |
| Fits, surveys, and packing traces | 0.5 | 2.0 | 0.8 | |

Nodes this small spend more on their sockets than the main job's do. On three machines of their own, at 2366b38e, `Apply` took 28%: 4.8 points for the index, 4.4 for reading ahead, 2.5 for traces and 2.1 for decoding. On sixteen it took 23%.

## The levers

A bound is the followers' share in the first two columns. The other figures are of `BenchmarkStorm`, with the builds running at once on the same cores. The patches leave its checksum of all states and feeds alone.

| lever | gain | why it was not built |
|---|---|---|
| Only the leader keeps daily accounts, notes and retries | At most 1.5 and 2.2 points | It must then propose a row for nearly every station, and a new leader must count again from both feeds. Level 6 keeps the old code beside that |
| Only the leader keeps the index | At most 1.4 and 2.0 points | Every look-up must then ask other nodes. An earlier trial of history on leaders alone recovered 90.6% with a node killed, for 98.9% |
| Traces are made from the feed when they are needed | At most 0.7 and 1.0 points | A new leader would first read millions of readings |
| Followers skip lessons, garble and the worst served | At most 0.7 and 0.8 points together | Lessons are sampled already, at a rate that does not depend on their source. The other two would be wrong for a while after a failover |
| Followers apply late, in large batches | 5,404, 5,340 and 4,734 ns a reading at 30, 90 and 4,000 readings an entry. On another core 90 and 900 gave 4,348 and 5,071 | That is at most a ninth, and within the noise. Arrivals, and consumers on followers, cannot wait |
| A second path for the usual reading | 2%, with its checks simply deleted (`no-checks.patch`) | The checks are not the cost |
| Asking for each operation's rows a few operations ahead (`looks-ahead.patch`) | 7% slower in four pairs, and 4% faster in one more | See below |
| An entry of the index that stays is not entered again (`enter-once.patch`) | 2% | Entering it again restores those that were ousted. By my estimate that is worth up to 0.06 points of recovery, which I did not measure |
| Checkpoints use no Huffman code | At most 0.7 points on the three machines | It needs a rule, and writes more |
| A build guided by the benchmark's own profile | 4% | Nodes gained nothing from that in three earlier trials |

The patches are in `experiments/followers`. `looks-ahead.patch` is for 2366b38e, and the others for fc87558f.

I expected most from looking ahead, since a fifth of `Apply` waits for memory in bursts. But the samples then lay on the first prefetch instruction of each call, 12.5% of them.
My reading is that a prefetch waits for its page's translation, which in a virtual machine is most of a miss. Only requests that come together overlap those, so bursts are right.

## What was built

| change | by itself |
|---|---|
| Rows and buckets are asked for in one loop of assembly, by bare addresses | 5,100 to 4,854 ns a reading in two pairs. Pointers had also cost a write barrier each while the collector ran |
| A clean copy with no note has its session read ahead, and four times as many clean readings are remembered | Those look-ups took 1.2% and 1.8% of the nodes on three and sixteen machines. With a million rows a shard they fell from 0.63% to 0.31%, in one pair. The benchmark, whose rows stay in the cache, became 2% slower |
| Changed rows are marked 16,384 at a time | Marking rows, with packing them, took 0.90% and then 0.78% in the same pair |
| A filter stands before garble's map | Random payloads: 0.74% to 0.42% in that pair. For water it first cost 0.2 points more, so a small map goes without |
| A kind with random readings rests between fits | It was fitted whenever it was due, which the models' budget holds to 1.5% of a core on each node. Only a test shows this, since no run was long enough |

Two pairs of storms with a kill had 1M meters, without and with the first four. They recovered 99.217 and 99.214%, and 99.172 and 99.175%. `Apply` had 14.9 and 15.8%, and then 15.8 and 15.7%. **So shards that small show no gain.**

The new layout of the packages cost no time in `BenchmarkFollow`, `BenchmarkStorm` or `BenchmarkSaturated`, but the last allocated 139 MB a round for 113.
The leader no longer imported `stats`, so the compiler did not inline an iterator from there, and each held copy's senders moved to the heap. That iterator is now a function that appends.

## Memory

**The aim of 4.5 GB at 27M meters is missed.** With 4M water meters after two readings, one node's live heap was 986 MB in release 0.7 and 1,009 MB at 2366b38e.
Packed rows took 5 bytes a meter more, which is [the room for a third reading](a-cold-apply.md#room-in-a-traces-slot), and ledgers and spilled rows took less.
The directory's index now rests at 1.4 cells a row, for 1.75. That saves 1.4 bytes a meter, and leaves about 3 more than 0.7 has until the fleet's third reading.
The large arrays then took 760 MB, for 768 before and 739 in release 0.7, but the whole live heap took 1,016 MB, with more in buffers. The nodes peaked at 1.72 GB, against 1.57 before and 0.7's 2.16. These are one run each.

The last run at 27M peaked at 5.75 GB, against 0.7's 5.87, before traces had that room. So I expect about 5.8 GB, and have not measured it.

| bytes a meter | row | trace and listing | index of senders | two indexes | digest | ledger, and marks of changes |
|---|---|---|---|---|---|---|
| | 87 | 51 | 17 | 12 | 8 | 5 |

The aim needs about 48 of those bytes. Only the traces are that large and could go, and a survivor [needs them all](keepers.md). The digest repeats the trace's last reading, but verdicts would then depend on traces.

## What stands in the way

Even followers that applied nothing would take only a tenth off a storm's cost, or a fifth on machines of their own. Half of their work is what the promises and the feeds need.
The rest is a dozen purposes of which the largest has 2 points, and each buys either recovery or an exact figure. Within a purpose the profile is flat: no function has over 5% of `Apply`, apart from copying and the waits for memory.
