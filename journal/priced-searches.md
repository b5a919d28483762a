# Prices, the sift and the lobby

## Problem

A profile by purpose showed that searches with no sender took 71% of a noisy storm's searching time, for 3.5% of the finds, and that each further meter at an address cost a report 3.4 µs.
A trial patch cut most of that, but lost 4 points on readings that are wholly rewritten and 0.1 on `mixed` damage, for causes that nobody knew. Its prices also read the clock.

## What was built

**Prices.** Each class of search with no certain sender has an account. A class is a stage, the best sign of a meter, and how the copies agree. Work is paid from the account, a find earns 50 ms, and on an empty account one search in 32 is made.
The trial's price was 10 ms. A class loses at most one reading for each price that it saves, so 50 ms leaves five times the margin. It costs little, since the classes fall far to either side:

| class, in a storm of 25,792 lost readings with 25% noise | water: ms and finds | random payloads |
|---|---|---|
| Quick, at a meter's address | 737 and 56 | 1,424 and 31,319 |
| Full, one copy at a meter's address | 216 and 4 | 2,068 and 815 |
| Full, several copies at a meter's address | 952 and 0 | 1,050 and 200 |
| Full, several copies at no meter's address | 568 and 1 | 478 and 5 |
| For new ranges | 1,097 and 0 | 1,109 and 0 |

My first accounts each opened with 50 ms and earned 1 ms a second. With some twenty in use, the search for new ranges then cost as much as ever in a run of 15 s. They now open with 10 ms and earn a quarter as much.
That let 500 hopeless copies starve the next easy one in a fleet with no history, so the classes of unpredictable meters open with more.

**The sift** compares a copy with each meter's last reading under three counters, and under those of its bookmarks. Unlike the trial's, it narrows the search's senders only if one meter is certain.
A payload whose next reading is nothing like its last would otherwise lose its sender whenever a neighbour passed by chance.

**The lobby** is decided by the leader, which has the address's other copies at hand. So a copy needs no way back for its counters and senders: it either gets them as before, or is only looked up. Letting faint copies into the pool has an account of its own.
A find counts for that only if no look-up and no better copy gave the sender. Otherwise the real copies that the index finds would keep the lobby open.

## Why the trial lost

It did without the leader's test for noise, and never searched a copy that lacked the prefix. But a short burst in the tail spoils the prefix, and that test is what tells such copies from noise.
Where history predicts the reading, a glimpse mends them and nobody notices. A rewritten reading is like no meter, so it needs the blind search, alone or as a sibling's other half.

With the lobby shut for every copy that lacks the prefix and is like no meter, rewritten readings fall from 71.89% to 68.79%, and `mixed` from 98.72% to 98.68%.
That is three of the trial's four points, and a third of its tenth. I did not trace the rest, since this design does not lose it. The trial's lower price and its late promotions are the suspects.

So the test for noise stays, at 0.6 µs a report in a noisy crowd. With rewritten readings the faint copies help in 397 finds for 0.75 s of work, and the lobby opens by itself. With water it admits 7% of them.

## Recovery

These are readings recovered in `sim score`, with 25% noise unless marked *. The seed is the one from which I chose the classes and the price. The decoder changed meanwhile, so each pair has the same one. No reading was wrong.

| `full`, in a storm | lost | without | with prices, sift and lobby |
|---|---|---|---|
| Water | 25,792 | 25,508 | 25,504 |
| The same, 8 meters an address | 25,792 | 25,507 | 25,502 |
| Wholly rewritten | 25,792 | 18,543 | 18,544 |
| Random payloads | 25,792 | 18,762 | 18,759 |
| `mixed` | 25,931 | 25,530 | 25,528 |
| `lost-tail`*, and `collision`* | 25,727 and 25,907 | 24,990 and 25,010 | The same |
| The demodulated `storm`, with water and with random payloads | 19,387 | 18,318 and 13,546 | 18,317 and 13,546 |
| The demodulated `day` | 6,031 | 4,835 | 4,834 |
| `lean`, real households, an alarm in each | 19,278 | 17,105 | 17,103 |
| Water, gas and random, with no types | 19,291 | 17,291 | 17,288 |
| Households, gas and a sensor, half of all readings unheard | 19,290 | 18,509 | 18,508 |
| The same with the later decoder, and only the accounts differing | 19,290 | 18,540 | **18,513** |
| The same, on another seed | 19,273 | 18,502 | 18,500 |

The bold figure is 0.14 points down. The searches that were left out made 5 finds in the other run. The two runs also differ in which meters had a model, so I take the rest for a luckier fit, but did not prove it.
All eight cases of the test of backlogs recovered just the same counts. The rows for `lost-tail` and `collision` were scored before the scorer's leaders used the lobby.

On a new seed, with about 19,300 lost readings each, 0.7's search and the final code with its later decoder recovered 71.65% and 71.58% of rewritten readings, 94.25% and 94.42% with a leak in each,
88.59% and 88.71% of gas readings under `fading`, and 80.99% both of `lean` frames with random payloads under `symbols`.

On a cluster, with further seeds, 0.7 and the final code recovered 72.55% and 72.58% of rewritten readings, 73.79% and 73.76% of random ones, 94.59% and 94.66% in the demodulated storm, and 84.87% and 84.91% of `plain` ones.
An earlier pair for rewritten readings, on nodes that were short of CPU, gave 72.20% and 72.08%.

## What each change gains

Three nodes of one core each took a storm of `full` water readings from 450 stations. The figures are µs a report on all nodes, from `perf` over eight steady seconds, of this half only: the leader's checks, glimpses, held copies, the pool and the searches.
Each is one run, in turn with its parent, on a shared AMD EPYC whose speed moved by a fifth. So trust the stages that a change touches, and not the last column's small steps.

| 600,000 meters, 8 an address, 25% noise, 16,000 reports a second | the stages that it touches | this half |
|---|---|---|
| Before | | 70.3 |
| Prices | Blind repair 9.3 to 8.6. The node was not calm, and already left much out. With 0.8 meters an address it was 10.8 to 7.3 | 70.3 |
| The sift | Glimpses 9.1 to 4.5, and held copies 8.5 to 7.2 | 58.9 |
| The lobby | Finding senders 16.8 to 9.9, blind repair 7.7 to 4.5, and new ranges 1.7 to 1.1 | 49.2 |
| A shorter walk along an address's recent frames, with PEXT and kinship by words | Checks 7.5 to 4.5, and held copies 6.9 to 3.7 | |
| A screen for far counters, in the same run | Finding senders 9.0 to 4.8 | 36.0 |
| A glimpse tries only its sender, and AES takes four blocks at once | Glimpses 4.3 to 3.4. The rest of that run was slower, and shows no gain for AES | 37.5 |

PEXT gathers a reading in 18 ns in place of 62. It and kinship by words were not run alone. By the profile they can save 0.8 and 0.3 µs at most.
A narrowed crowd sends far more often at each address than a real one, so the shorter walk gains less in service. Under 530,000 meters a shard also takes all noise for a meter's, which spoilt my first crowded runs.

One more change came from counting searches by whether their frame was already known. Nobody told a copy that had come by referral of a clean sibling, and a fifth of the time of searches with a sender went to such copies.
Handing them back to the leader took decoding from 4.0 to 3.5 µs in the main job, while other work in that run took 7% longer, and saved 13% of the failed tag trials.

## Where the time goes now

Each cell has 0.7, and then the code at the end of this work. That also has other changes of the same days, among them the decoder's. The first two columns lack the last change above.

| µs a report | main job, two runs | 8 an address, 25% noise | 8 an address, no noise | demodulated storm, 25% noise | random payloads | `plain` |
|---|---|---|---|---|---|---|
| The leader's checks | 2.6, 1.7 | 7.2, 4.5 | 6.5, 3.9 | 2.6, 2.0 | 2.8, 2.0 | 1.5, 1.3 |
| Glimpses, with their tags | 2.2, 1.7 | 9.3, 3.4 | 6.0, 2.8 | 2.1, 1.7 | 0.2, 0.2 | |
| Held copies, with their senders | 1.5, 1.2 | 7.6, 4.0 | 3.8, 2.2 | 2.9, 2.2 | 2.4, 1.9 | 2.1, 1.7 |
| The pool, the lobby and strays | 2.3, 2.4 | 7.2, 6.1 | 3.1, 3.5 | 6.9, 6.6 | 5.8, 5.4 | 5.0, 4.6 |
| Finding senders | 0.4, 0.3 | 17.8, 5.8 | 1.1, 1.0 | 2.8, 2.4 | 0.2, 0.1 | 1.0, 1.1 |
| Decoding with a prediction, or the trellis | 4.2, 4.1 | 6.7, 4.6 | 3.8, 3.6 | 8.8, 10.1 | 0.1, 0.1 | 30.6, 30.3 |
| Blind repair, and new ranges | 0.6, 0.6 | 11.2, 5.5 | 0.7, 1.0 | 14.6, 6.7 | 17.8, 17.1 | |
| Candidates and referrals, at the leader | 1.9, 1.7 | 3.4, 3.7 | 3.7, 3.9 | 1.7, 1.9 | 7.1, 5.8 | 2.9, 2.5 |
| **This half** | **15.7, 13.8** | **70.3, 37.5** | **28.5, 21.8** | **42.3, 33.5** | **36.4, 32.7** | **43.1, 41.5** |
| Applying | 11.0, 10.3 | 11.5, 12.5 | 12.8, 14.8 | 10.4, 11.4 | 11.9, 10.1 | 10.3, 11.7 |
| Sockets, mesh, log, feeds, scheduler and collector | 40.7, 39.2 | 51.3, 51.9 | 48.8, 46.4 | 43.0, 43.4 | 56.3, 50.8 | 48.7, 41.5 |
| All | 67.4, 63.3 | 133.2, 101.9 | 90.1, 83.0 | 95.7, 88.3 | 104.6, 93.6 | 102.1, 94.7 |

The second column's first figures are of the commit before the prices. These nodes took 15,000 to 24,000 reports a second, so what is fixed for each pulse weighs about four times what it does at full size. Nothing here ran at full size.
With 79,000 reports a second and 25% noise, the nodes were saturated: 0.7 took 42.9 µs over the whole run and recovered 98.51%, and the final code 38.0 µs and 98.89%. Delivery's median fell from 496 to 331 ms, and its p99 rose from 1.5 to 1.7 s.

**What stands in the way.** Without noise or crowds there was little to take: this half fell by an eighth, and is still thirty times the search's limit of 0.44 µs.
Its largest item is the decoder, about half of it in Full searches, which bring 0.6 points of recovery. Most other searches prove needless once a sibling comes, but waiting for that sets delivery's 99th percentile. Nothing else has a part over 1 µs.
`plain` gained least, since its time is in building the trellis.

## Tried and dropped

| idea | result |
|---|---|
| Send the copies whose prefix a short burst would explain to the lobby too, under an account of their own | It stayed open: 4,761 such copies helped in 7 finds. With rewritten readings they help in 1,487. |
| Screen far counters by the bytes that never move | No model that I tried has 48 such bits. Taking the steady bits of all bytes halves the comparison. |
| Hand back `plain` copies too, and those that have also come as strays | The trellis took 31.5 µs, against 30.3. |
| Let only a new address widen a shard's search for earlier counters | Five meters that flood out of order doubled the nodes' CPU with it and without. The cost seems to be their own copies'. |
