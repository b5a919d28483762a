# What the leader and the search still cost

## Problem

After [the last round](a-cheaper-search.md), a crowded storm cost 0.56 of release 0.7's CPU, where it must cost 0.45, and an overload took 1.33 times its reports, where it must take 1.6.
These are percentages of the nodes' CPU by purpose, before and after the changes below. Three nodes and the player shared four cores of a busy machine, with 1M water meters. Each cell is one run, and the rest of the node got cheaper between them too.

| purpose | eight meters an address, 45,000 reports a second | an overload with 25% noise |
|---|---|---|
| The decoder | 5.4, 5.6 | 4.8, 4.4 |
| Blind searches | 0.9, 0.9 | 3.4, 2.8 |
| The pool, and finding senders | 2.7, 2.2 | 5.2, 4.3 |
| The sift, with its reads | 3.0, 2.7 | 0.7, 0.7 |
| Glimpses, with their tags | 4.0, 4.1 | 5.3, 6.8 |
| Referrals and resolutions | 1.5, 1.2 | 1.9, 1.8 |
| The search's candidates | 1.2, 1.1 | 0.7, 0.6 |
| Checking reports | 4.1, 4.3 | 4.6, 4.7 |
| The lobby and its look-ups | 1.0, 0.8 | 4.0, 3.8 |
| Following an entry, and closing one | 3.0, 3.1 | 5.1, 5.4 |
| **All** | **26.7, 26.0** | **35.7, 35.3** |

A profile by stack had hidden the one large waste. So I logged every search on running nodes, with its lane, its level, its time and whether a tag bore it out.

## What each change gains

| change | gain |
|---|---|
| A copy that was held while glimpses waited gets its own after the level has fallen. It used to go straight to the decoder, and a node at its limit changes level every few seconds | In an overload and its drain, Quick searches of a lone copy at its sender's address fell from 46,000 to 12,600, and from 3.0 s to 1.5. That is 3% of the run's CPU, of which the glimpses take back a little |
| A find is worth 25, 6 and 3 ms at Batch, Defer and Refuse, in place of 50, and probes are as much rarer | Searches with no sender fell from about 4.1 s to 2.4 in the same pair of runs. They found about 450 readings, against 540 |
| An early search must succeed one time in two, and a backlog gets none | They were 9% of the search's time in a calm storm, and 7% in a drain. Not measured afterwards |
| Two maps of layouts became arrays | 0.4 points in both profiles |
| A late copy takes the short way to its glimpse | Preparing and taking glimpses fell from 4.6 points of an overload to 4.2 |

The times in the first two rows include waits for a core, so they overstate the CPU. [Large clusters](wanted-by-a-cover.md#on-sixteen-machines) and [other fleets](a-cheaper-plain-search.md) have entries of their own.

Two earlier changes had not been measured alone, so I took each out for one run. Looking up only the styles in use takes an overload's look-ups from 1.3 points to 0.8.
The price on a crowd's far counters takes them from 9.8 points to 2.7, with 25% noise at eight meters an address. That pair recovered 99.20% and 99.16%.

Scaling the price of work by the level, in place of the reward, was wrong. It also shrank each account's opening balance, and a test lost a reading that a busy pool had always found.

## What stands in the way

**The leader and the search are a quarter of a crowded storm, and it needs a fifth less in all.** Nothing that I measured would give over two points.

| idea | measurement |
|---|---|
| Fewer Full searches | They are half of the search's time in a calm storm, and a find takes 2.5 to 6 ms. Over half of their work is the search for surprises, which found 9 of 32,636 lost readings. Raising its two thresholds would save a quarter of Full's work, or one point, and lose 0.1 to 0.2 points of readings with a leak or an alarm |
| A later Full search | At 400 ms, only one such copy in eight still has a sibling on its way |
| A later Quick search | Seven in ten of those have one. But its finds are 1.8% of all readings, so a pulse more would raise delivery's 99th percentile, for about one point |
| Judging a damaged copy with its frame, in one operation | Holding takes 0.3 points in `Apply`, and watching and releasing about 0.7 at the leader. Writing the holds after the glimpses would spare 0.5 more of tests for noise. It changes the order of holds and commands in the log |
| Tighter code | No function of the leader has over 0.8 points. Most of those are cache misses, at a dozen places |
