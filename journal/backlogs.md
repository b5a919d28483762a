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

## The readings that were still lost

A rejoin stayed at 97.0 to 97.3%, and live readings during a drain at 95 to 96%. I wrote out every transmission's copies and fate, and compared a rejoin with the same traffic without one. [The runs](runs/outages-traced.md) have the final figures.

### A refill dropped the bookmarks

The rejoin lost 50 readings that the other run recovered, and gained 23. Of the 50, 29 were sent in the first 1.9 s of 20, and 27 of those had a damaged address.
Their meters were just those that had sent again before the index of senders last grew, at 21.5 s. So the inherited trace had become a bookmark, and **a refill entered only the sessions' own traces.**
The copies were kept and the pass was run, but nothing named their senders. A rejoin doubles the traces, so the index was made afresh five times. A refill now enters the bookmarks too.

| first readings recovered, % | before | after |
|---|---|---|
| Seed 71001, with this fix alone (98.0 with no rejoin) | 97.3 | 98.2 |
| Seeds 84011, 84012, 84013 | 98.05, 98.06, 98.13 | 98.21, 98.33, 98.38 |
| Seed 84011, with `--rejoin 45s --live 50s`, so that every meter sends again before the last refill | 91.3 | 98.05 |

So the usual case hid most of the loss: how much it shows depends on when the last refill falls. I had first suspected that a referral forgets that its copy is in a second pass, and looks at too few counters. It does forget, but a bookmark's next two counters are always tried.

### A live reading came before its backlog

Each meter's first live reading is predicted from its last one before the outage, and the index has no entry so far ahead. After an hour, 34 of 136 lone copies with a damaged address were lost, against 9% live. Later live readings were as good as ever.
Minutes later the backlog brings the reading just before it, with a bookmark, but nothing searched the copy again.

| option | result |
|---|---|
| Mark live copies as late, as was done for a leap and an overload | It widens their first search, and a repaired reading then counts as too late to save a retry. The pass also ran before the backlog had come. Removed. |
| Owe a sweep when the drain ends | Not built. It reads the whole history. |
| Run the passes as usual, and repeat them after the drain | Not built. It doubles their work. |
| Widen the pass in the leader's memory | Not built. An election loses that, and the copies between two passes' ranges belong to neither. |
| **A step that makes the open pass cover live copies too, which then waits for the drain** | Chosen. A pass already had the bit, so no image changes. |

With seed 71001 and a node killed, live recovery was 98.5% during the hour and 98.4% during the day. Before, and with no kill, it was 94.8% and 95.7%.

The price is that such a backlog's late copies wait too. The wait ends after half an hour, since their bookmarks last an hour, or after half of the history's reach.
A day's backlog of 27 million meters drains for longer. Its first live readings are then predicted backwards from the next, which finds no sender of a damaged address. That was not measured.

My first test for a drain counted the readings whose reports were marked late. The benchmark rose to 98.7% with it, but the simulation's test failed: intake marks only damaged copies. The benchmark's starved nodes had probably met the rule for an overload instead. A drain is now told by the held copies.

## What remains

- **The first reading after a gap is 3.9 to 4.8 points below live, against a goal of 5.** Three days on, the whole hourly log is new, so a lone copy with a sound address is lost 4.6% of the time, against 0.8% live.
  A second pass for the first 20 s of a leap gave 0.5 points. One that waited for the meter's next reading could predict backwards by one step, but would need entries for that in the index, and a pass over all of a quarter of an hour's noise.
- If counters have run on by many different amounts, four more entries a meter find under half of the senders. Each meter's own clock would say more, but only meters with an interval have one.
- If other stations stayed up, a lone hole looks like a loss on the air, and its bookmark is gone long before its station returns. That station's clean repeats could make some again.
- Joining the copies of a general outage still reads the feeds once for each 32,768 late reports, noise included.
