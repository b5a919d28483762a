# Which searches a storm can afford, and when

**Problem.** In a storm everywhere at 90,000 packets a second, with 25% noise and a node killed, water meters fell to 40 to 59% with many refusals
([against-the-second-release.md](runs/against-the-second-release.md)). And at 30,000 the delivery p99 was about 500 ms.

Figures are from a half-size model, on a machine whose other cores were all busy: nodes of 2 cores, 24 shards, 900 stations, `lean`, `water-log-1h`.
The full size was not run. `--cores-per-node` now keeps the player off the running nodes' cores.

    reweave sim run --scenario storm --profile lean --noise 0.25 --rate 45000 --duration 20s --cores-per-node 2 --shards 24 --stations 900 \
        --kill-at 1s --verdicts-after --meters N --payloads water-log-1h.jsonl

The player has only two cores until the kill, so it begins up to 0.9 s late, and the failover meets a burst.

## Where the time went

The search's workers took 22 to 25% of a node, the historian 4%, and carrying the search's requests about 4%. One node's searches in 12 s, at 36,000 a second:

| search | count | seconds | readings found |
|---|---|---|---|
| Quick, sender known, one copy | 42,000 | 2.0 | 35,700 |
| Quick, sender known, several | 28,000 | 1.3 | 27,000 |
| Quick, no sender | 43,000 | 1.4 | 6,600, many of which a referral finds too |
| Full, sender known | 4,700 | 2.1 | 1,400 |
| Full, no sender | 9,700 | 0.6 | 36 |

Dropping searches with a known sender costs about 3.6 points for each 1% of a node, which is far worse than refusing reports. So the search cannot simply give way.
It has to spend less, drop the rest in the order of its worth, and use the time that is idle.

| finding | change |
|---|---|
| **The index's refill ran in the storm,** and took 7% of a node in one profile and 16% in another. Those followed a restart. But one lesson lost from a full queue began a refill too, and had every peer look up the node's copies. That is my guess at why 9M meters fared so much worse than 3M | A refill waits while the search is short of CPU. Peers are asked only once an eighth of a shard's traces are missing |
| **A tenth of each core was idle while the search was 2 s late,** since half of the workers waited for that mark | They join in, yielding, as soon as Quick searches pile up. Idle time fell from 11.6% to 7.5 to 8.4% |
| A copy with a damaged address was searched blind while its referral was on the way | That search waits in a lane of its own. A pressed pool also puts there any copy whose sender history should have known, after trying only two counters |
| At 9M meters a quarter of all noise shows a meter's address | A pool that is 0.5 s late does without such copies, unless a better one is at that address. By the counts, that costs about 0.7 points |
| Two copies mostly show the frame between them | The blind solver's first step goes before the prediction |
| A referral or a resolution for every three reports, each with its own entry in the router | A pulse's go to each shard as one request |
| Cache misses in the pool's queues, and for damaged reports' addresses | They are read ahead together. Tending the pool fell from 6.4% to 4 to 5% |

Tried and not kept:

| option | result |
|---|---|
| No blind Quick search once the sender is certain | No time saved, as Full then ran more. Leaks lost 3 points |
| The same, only if no byte is odd | No time saved |
| The extra workers for Full searches too | 92.0% and 7,038 refused, against 92.5% and none, in one run each |
| A table of each leaf's bit chances | 0.8% of a node at best, for 4 KB a leaf in up to 1,024 kinds. Never run |

## Measured

Single runs, of 3.5M reports each. At 15,000 a second the share is 94.1%. Rows from 31807b8 on include other work of the same day.

| meters | commit | recovered | refused | delivery p99, s |
|---|---|---|---|---|
| 9M, a restarted cluster, in turn | e89d246 | 90.5% | 27,364 | 6.5 |
| | with f166f93's changes | 91.1% | 4,299 | 5.4 |
| 9M, a new cluster | d75de9d | 86.2% | 51,472 | 9.7 |
| | with f166f93's changes | 92.6% | 0 | 1.9 |
| 9M, restarted | 31807b8 | not read | 29,500 | 7.4 at worst in 4 s |
| 2M, in turn | 31807b8 | 92.0% | 4,256 | 2.9 |
| | with a26cee4's change | 92.5% | 0 | 2.0 |
| 4.5M, in turn | e89d246 | 91.6% | 11,796 | 5.5 |
| | a26cee4 | 92.7% | 0 | 1.4 |
| 4.5M | a26cee4 | 92.1% | 0 | 1.9 |
| 2M | with the last rule below | 92.9% | 0 | 1.4 |
| 2M, random payloads | a26cee4 | 64.2% | 0 | 1.7 |

The two nodes still have almost no slack, and 9M meters were not run after 31807b8.

## The delivery p99

Full searches find 0.9% of a storm's readings, and they began 400 ms after Quick. A failover delays about as many. So neither may be late.
A pool now asks leaders for a wait of 100 ms first, and for 400 only while its node is busy or Quick searches fall behind. Short of that, a known sender's Full search runs after 80 ms.
At 15,000 a second with no noise, for 24 s with a kill at 8 s; a cell has one run for each seed:

| | p99 of the run, ms | in its last 4 s | failed trials, thousands |
|---|---|---|---|
| e89d246 | 496, 557 | 156, 493 | 703, 651 |
| The short wait alone | 454 | 354 | 675 |
| Also Full after 80 ms | 232 | 164 | 901 |
| That only while the budget has trials to spare | 282 | 145 | 907 |
| That only while the budget is not low (a26cee4) | 589, 522 | 258, 144 | 734, 822 |
| Also the long wait ends once Quick has caught up (kept) | 270, 525 | 250, 164 | 839, 759 |

So it is mended with a node down, and **not reliably across the kill**: if that makes a node busy, the long wait lasts for 2 to 4 s, which is over 1% of a short run.

Early searches cost a fifth more failed trials in `sim score`, and perhaps a tenth more time. With no test of the budget, lost tails recovered 3,399 of 7,861, against 3,410 before and 3,409 with it.
Asking for trials to spare would have made them compete with Deep, which takes all that are. On the same logs before and after, `bytes` recovered 18,471 of 19,638 both times, and random payloads 4,988 both times.

The mean search is **no nearer its aim of 60 µs**. With CPU to spare, most searches are of one copy, and Full takes a third of the time. Side by side on the busy machine, the storm's was 94 to 117 µs whatever the build.
