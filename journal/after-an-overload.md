# After an overload, and beside a restless meter

## Five meters that stopped a cluster

**Problem.** Five meters that each sent 1,200 frames a second brought three nodes down. Long after they had stopped, one leader still stored only 1,600 reports a second on a whole core.

**Cause.** Such a meter loses a few frames in each page of 128 counters, so it soon has hundreds of gaps, and the table found one by walking over all. Its frames also overtake one another, so the leader asked for dozens of old counters for each, and each question was a walk.
A session with 16 gaps now has them listed in order, and a question takes 80 ns. I had expected the search, and had considered a limit on each address. That would have refused a meter's sound backlog.

| 50,000 reports a second, of which the five sent 36% for 12 s; one run each | refused | receipts' p99 at worst | recovered in time | audit |
|---|---|---|---|---|
| 0.7 | 89,672, and 40,000 never taken | 31 s | 85.5% | 140 readings were late |
| New | None | 0.28 s | 93.7% | Clean |

They still doubled the nodes' CPU in that run. What was left lay in the search: choosing among counters, and comparing each frame with the 64 copies held at its address.

### Five meters at 60% of the capacity

The case `flood` of `benchmarks/run.sh cliffs` has them send as much among a storm, for 28 s, to three nodes of one core. That brought the cluster down again, for two more reasons.

- **Their frames overtake each other, and that taught the whole shard a drift.** Every meter's frames were then looked for up to 2,048 counters back. An address with 256 such readings in about 10 s, all freshly heard, now teaches none. The search went from 16% of the CPU to 9%.
- **Once refused, their frames came back thousands of counters late, and were kept.** Retrying those took half of all CPU, and went on for 100 s after the load. A frame whose guesses had all been tried counted as one trial, though hundreds were listed and sorted again. That is counted now, and a node that is short of CPU retries at a quarter of the rate.

| one run each | offered, reports a second | acknowledged in the last 10 s | receipts' p99 at worst |
|---|---|---|---|
| Before | 133,000 | 84,000 | 7.2 s |
| The retries alone, on a slower machine, where it had been 62,000 of 72,000 | 74,000 | 64,000 | 7.5 s |
| Both | 142,000 | 129,000 | 6.5 s |
| Both, at the load of the first table | 50,000 | 45,000 | 4.5 s |

**The cluster no longer collapses, but the aim is missed.** One node stays full, and reports are refused. The player does not say whose: the shortfall is under the five's own 18,000 a second. The audit also lacked 22,504 and 4,164 clean readings, and its examples were all of the five.
In the last row, refusals began after 12 s of the flood, while p99 was still 0.4 s. So the first table's 12 s were too short to show them. The likely cause is the risk budget, which frames far out of turn use up.
One shard shows that with no shortage of CPU, in `TestAFloodingMetersCleanFramesAreTakenAndDelivered`: a meter sends 10,000 frames at that rate, and a copy of each comes 2,000 counters late. With a 96th of the budget, 1,379 copies were refused for want of it. 100 acknowledged frames had no reading 10 s later, and all had one after five minutes.
Their reports still cost about a quarter of the CPU on top: comparing each frame with the copies held at its address (5%), walking the address's recent frames (4%), picking among counters (7%), retries (4%) and refits (4%).
Giving their damaged copies a verdict at once would spare most of that, but promise 4 has each wait 4 s. Refusing them by address is untried: their frames would come back later still, and be kept.

## Why throughput fell after an overload

**Problem.** After six times the capacity, the cluster took 56% of what it had taken during the overload. Three nodes of 0.4 cores repeated that at 64 to 69%, with 130,000 reports a second for 12 s.

**Cause.** The backlog may fill only half of the limit, so the level falls, and all the work that was put off begins at once. In profiles of both phases, refitting the models for the backlog's counters went from nothing to 21% of the CPU, and compressing the feeds from 1% to 5%.
Receipts went from 2% to 6%, since a station that is behind gets them promptly, and entering senders in the index from 4% to 7%. I had guessed that copies which come apart make the search dear, but its part fell from 18% to 6%.

**Change.** Refits now draw on the node's spare time, and left the profile.

| reports acknowledged a second; single runs | during the overload | in the 22 s after it | ratio |
|---|---|---|---|
| 0.7 | 36,800 and 43,200 | 25,300 and 27,600 | 69% and 64% |
| Before the change | 33,900 | 23,600 | 70% |
| With it | 40,000, 38,300 and 48,500 | 30,800, 30,300 and 33,600 | 77%, 79% and 69% |

**The aim of 100% was missed then,** and [is nearly met now](measuring-speed.md#the-minute-of-refusals-after-an-overload). The rest is spread over receipts, the index and the feeds, which have rests of their own and do not draw on spare time yet. A fit is a fixed cost, so it weighs less on a larger node. These stations also keep their backlog in memory and take no turns, unlike an agent.

## Spare time

`admit.Spare` is one budget for work that can wait. It follows the node's wait for a core, and not the cores' use, since a node at half of its capacity uses most of them. So far refits and readers that are far behind draw on it.

At first a reader paid after each batch, and its first was free. The first batches of 200 slow consumers then filled the cores for 12 s, and their debt stopped all of them for the next 12. A reader now waits for the debt to be paid before it works.

| beside 50,000 reports a second on three nodes of one core; one run each | refused | receipts' p99 at worst | readings read a second |
|---|---|---|---|
| 0.7, with 200 slow consumers | 52,481 | 18 s | 38,000 to 110,000 |
| New | None | 0.97 s | 21,000 to 132,000 |
| 0.7, with 8 that read at full speed | None | 1.7 s | 1.0M to 1.8M |
| New, before that mend | None | 1.1 s | 1.4M to 2.7M |

With 8 such consumers beside 84,000 reports a second nothing was refused, but p99 reached 3.5 s in the first 9 s, against an aim of 1 s. The consumers shared two cores with the load generator, which fell 40% behind in that time, so the run does not say whose wait that was.
