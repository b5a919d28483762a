# Repairing a backlog

**The problem.** After a day's outage, `full` recovered 39% of the backlog's readings that had no clean copy, against 98% live. The first reading after a gap of three days got 8%, and a mass rejoin 39%.

## The causes

`TestABacklogRecoversAsLiveTrafficDoes` plays the same receptions live and as an outage, through the real shards and search. It showed two causes.

1. A newer reading overtakes the backlog, and history then skipped every older counter. We knew that from reading.
2. **Clean frames spent the risk budget.** One that lies over 128 counters away fails a trial in every way of reading it, and at a shared address the wrong meter is often tried first. With history mended, the gap still gave 0%, at 4.2 failed trials a reading. Nothing was left for repair.

## The order of replay

These are for `full` and water readings, with a second pass. Live traffic gives 98.1 to 98.8%, for about 14 µs of search and 0.1 failed trials a reading. Each figure is one run on a busy machine, of 2,000 to 6,000 lost readings. The two columns have different seeds, and no tuning used the second.

| order | before | now | search for a reading, µs | failed trials a reading, before and now |
|---|---|---|---|---|
| An hour, stations in step | 88.5 | 98.5 | 17 | 0.5, 0.18 |
| A day, in step | 54.8 | 98.8 | 15 | 3.8, 0.13 |
| A day, at speeds that differ 32 times | 55.3 | 97.2 | 120 | 4.8, 1.6 |
| A day, in any order | 53.3 | 98.4 | 114 | 5.8, 1.7 |
| A day, newest first | 53.0 | 98.7 | 61 | 3.9, 0.7 |
| A day at half of the stations | 77.1 | 94.7 | 52 | 2.3, 0.8 |

**Pacing and the second pass are both needed, and pacing comes first.** In step, a backlog costs what live traffic does, and the second pass adds only 0.1 points. Out of step, a damaged copy seldom meets its clean sibling, so the search costs eight times as much.
A meter then also has many holes, and only a small fleet has room for all of their bookmarks. So the rows that are out of step flatter a fleet of 27 million. Newest first recovers 84% at once, and owes the rest to the second pass.

`benchmarks/outage` gave these on three real nodes that shared four cores, with 60 stations that were not yet paced. Each is one run, with a clean audit.

| case | profile | recovered | live |
|---|---|---|---|
| An hour, with a node killed | `full` | 98.6 | 98.4 |
| A day | `lean` | 89.9 | 91.1, and 90.7 in that run |
| A day, with a node killed | `full` | 98.4 | 98.4 |
| A gap of three days | `full` | 93.2 | 98.4 |
| The same | `lean` | 85.9 | 91.1 |
| The same, with counters that have run on by 288 to about 320 | `lean` | 79.6 | 91.1 |
| A mass rejoin | `lean` | 90.5 | 91.1 |

In `sim score`, a storm's log whose lines are shuffled rose from 67% to 93%, against 98% in order. With random payloads it rose from 65% to 70%, against 72%.

## Where the earlier reading comes from

| option | result |
|---|---|
| Predict backwards from the newest reading | It needs no memory, but the index cannot find a sender whose address is damaged. It is the fallback. |
| Look the neighbours up in the reading feed | Not built. Each look is a read of the disk, and a damaged address gives nothing to look up. |
| Bookmarks in the replicated state | Not built. Checkpoints would grow by 2 GB just when the disks are busiest. |
| Bookmarks on the leader alone | Not built. They take a third of the memory, but an election loses them, and a node's index would cover only its own leaders. |
| Bookmarks on every replica, never saved (chosen) | They need no level. By arithmetic they take 2.3 GB a node if 27 million meters have one, and the index's annex 0.5 GB. No run had that size. |

For a rejoin, a put carries the old session's trace, which is a rule of level 5. A bookmark would have needed no rule, but it would have taken memory while the new session's own row stood empty.

## Wrong guesses

- The first eviction compared neighbouring rows. Those were made together and are worth the same, so three meters in four lost their place. It now draws rows at random, and a bookmark that is left with a hole loses its worth.
- A backlog's gaps were taken for leaps. Each refilled the index with useless entries, and newest first stayed at 91%.
- Stations out of step stayed at 95.5%. I blamed the refills, and then the choice of entries, and changed both for no clear gain. The cause was that a bookmark's entry for three counters ahead is the next trace's entry for one ahead, and went with it.
- Keeping a candidate lists the meters afresh, and the leader then looked its proof up in the new list. A property test met that once candidates had more counters.

## What remains

- **The first reading after a gap misses its goal of 5 points, by about 0.2.** Three days on, the whole hourly log is new, so a lone copy with a sound address is lost 4.6% of the time, against 0.8% live.
  A second pass for the first 20 s of a leap gave 0.5 points. One that waited for the meter's next reading could predict backwards by one step, but would need entries for that in the index, and a pass over all of a quarter of an hour's noise.
- If counters have run on by many different amounts, four more entries a meter find under half of the senders. Each meter's own clock would say more, but only meters with an interval have one.
- If other stations stayed up, a lone hole looks like a loss on the air, and its bookmark is gone long before its station returns. That station's clean repeats could make some again.
- Joining the copies of a general outage still reads the feeds once for each 32,768 late reports, noise included.
