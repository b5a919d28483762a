# Doing less for a damaged copy

## Problem

The leader's checks and the searches took 25% of the main job's CPU, and 41% of an overloaded storm's. The aim was half of that, with no case of recovery losing over 0.1 point.
The decoder was the largest item, and its profile by function is flat. So I logged every call of it in `sim score`, with the true frame beside it.

| a storm of 100,000 water readings | searches | ms | gave the frame | had a clean copy on its way |
|---|---|---|---|---|
| Quick, after a glimpse had failed | 9,822 | 448 | 8,314 | 4,497 |
| The start of Full, after 80 ms | 480 | 110 | 78 | 145 |
| Full | 470 | 554 | 170 | 102 |

In nine in ten of Quick's finds, the glimpse had left a wrong bit out of its unknowns. In the samples that I drew bit by bit, most had spent their equations on a counter's low bits, which history guesses fairly well.

## A glimpse in two tries

The first try takes the soft bits around each burst from a table, in no order. The second runs the forward-backward algorithm in integers, weighs each bit by how often the guess has it wrong, and solves once with single spares.

| lone copies mended, % | before | first try alone | second alone | both |
|---|---|---|---|---|
| Water, `bytes` | 84.6 | 74.5 | 93.7 | 94.8 |
| Households, `bytes` | 82.9 | 72.8 | 94.1 | 95.8 |
| Households, demodulated `storm` | 69.4 | 56.2 | 80.0 | 87.2 |
| Households, demodulated `day` | 47.7 | 38.8 | 62.5 | 69.3 |
| Gas, `lean`, `symbols` | 50.6 | 30.1 | 52.2 | 60.0 |
| µs for the first row, with cold data | 3.2 | 1.4 | 5.5 | 3.0 |

I had meant the second to replace the old glimpse, but it costs too much for the easy three quarters. Its column is from before the constants were settled, which gave it a point more.
A glimpse may now give an unlikely frame, which costs one tag trial. That is wrong for 2% of copies in a storm, and for 24% under collisions. Failed trials fell all the same.

## What each change gains

The figures are percentage points of all the nodes' CPU, read from the stacks that each change touches. Three nodes and the player shared four cores of a machine that was very busy, so trust the larger ones only.

| change | gain |
|---|---|
| The glimpse, and no long search for surprises in a copy with few equations to spare | The decoder fell from 7.9 to 5.9. By the log, the second part is about a quarter of Full's time |
| A copy that is like no meter is looked up by its leader, and its sender's leader mends it | The pool, its senders and its candidates fell from 5.5 to 2.1, and the leaders took on 1.2. The pool's own lobby is gone |
| A candidate that history foresaw is tried with that session first | With eight meters an address, candidates fell from 3.0 to 0.6, partly through the row above |
| An early search has a price of 600 µs a find | In a storm one in five succeeds, so they stop. With alarms two in three do |
| A crowd's far counters have a price | With 25% noise at eight meters an address they took 14. [Measured later](the-search-under-pressure.md#what-each-change-gains), it saves 7 |
| A walk along recent frames keeps to one meter past 9 to 12 s | From 3.2 to 1.7 in a crowd. A narrowed crowd sends far more often at each address than a real one, so this gains less in service |
| No second guess in a glimpse, no glimpse repeated in the pool, 160 lessons a second for 400 | About 0.3, 0.5 and 0.2 |
| Look-ups only in the styles of frame that have been delivered | A `full` fleet's copy is read in one layout, in place of two or four. Measured later, it saves 0.5 in an overload |
| In an overload, a referral's answer gets 1.3 s | The searchers fell from 20 to 12. With 400 ms, a third of their time went to copies whose answers were on their way |
| In an overload, glimpses wait for siblings | They fell from 7.1 to 3.8 |
| The trellis weighs a node's 16 values with vector instructions | A fifth of building the graph, or 9% of a `plain` search, with the same candidates |

## Results

These are µs a report for the leader's checks and the searches, from `perf` over eight seconds, on three nodes with 800,000 water meters. Each pair ran in turn, and the newer program has other changes of the same day.
The load on the machine moved a run by up to a quarter. **The aim of half is missed.**

| | before | after | ratio |
|---|---|---|---|
| The main job, at 41,000 reports a second | 11.7, 12.2, 12.8 | 9.0, 8.4, 7.8 | 0.61 to 0.77 |
| Eight meters an address | 16.8, 15.5, 17.3 | 12.2, 13.5, 11.8 | 0.68 to 0.87 |
| An overloaded storm with 25% noise | 13.4, 13.0 | 7.9, 7.5 | 0.58 |

The first two runs of each row had a look-up for wrong symbols that took a point, and has since been confined, and the ordered sift below. In the overload the nodes took 157,000 and 165,000 reports a second, against 101,000 and 106,000, and recovered 99.0% and 98.7%, against 92.0% and 90.4%.

## Recovery

Fifteen logs of 6,000 to 13,000 lost readings cover leaks, alarms, rewrites, FOpts, crowds, noise, the demodulator's damage and three profiles. I chose the constants on one seed, and checked on a second.
There the worst were leaks, at 0.06 points less, and the demodulated `day` in version 2, at 0.03. `mixed` damage and `strong` gained 0.1. No reading was wrong.
Rewrites lost 0.14 for a while, to the look-up for wrong symbols, and lose nothing now.

## What went wrong

- **The shorter walk called a clean `plain` frame recovered.** It missed the old finding, and the test for misheard frames then found it. The simulation caught that within half an hour. Plain frames now get the whole walk.
- **The price on far counters lost 9 readings of 13,000** in a crowd. I take them for meters that had missed two readings, so every copy now gets three counters.
- **A wrong glimpse hid what two copies show blind,** once in a hundred such cases. The Full search now makes the blind Quick one that was cut short.
- **Sifting first the meters that a station may hear was slower.** Asking cost 0.5 points and reading their homes as much again, and the sift itself hardly fell. It was taken out.

## Not built

| idea | why not |
|---|---|
| A price on the search for surprises | It takes 70% of Full's time in an ordinary storm, for 0.03 to 0.08 points. At 50 ms a find that pays. A lower price would cost a rare alarm two points, and no score in which every reading has one would show it |
| An operation that judges a copy with its frame, and never holds it | I reckon 0.4 to 0.8 points, for a new format and a change to the order of holds and erasures |
| Holding back Quick for a pulse | A third would prove needless, but its readings lie at delivery's 99th percentile |
| Look-ups whose cost does not grow with the nodes | Spreading the deliveries by their bands would spare the broadcast for copies with a sibling. The others would wait 400 ms for that to show, and the inserts cost more below about 16 nodes |
| Vector code for the decoder | No line has over 7% of it. Narrower divisions and wider counters gave a tenth or less |

## What stands in the way

The decoder is still the largest item, and most of it is Full searches. Two in three fail, but they find a reading for about 3 ms, so cutting them trades recovery.
The leader's part is a few cache misses for each report, at a dozen places of which none has over 0.6 points. Blind repair of random payloads is as it was.
