# Rings and ledgers in short forms, and surveys that read little

## The problem

A ring took 91 bytes of every session and a ledger 34, though nearly all of those bits are zero. At level 5 each imported meter gets a horizon, and so a ledger.
Both tables grew to the last row that needed one, inside a single entry. In a storm with 3M meters, the surveys of the worst-served and of silent meters took 2.5% of the nodes' CPU, and clean copies that looked up their sessions about 1%.
In an import, listing the meters took 13%, of which two thirds was on followers, whose results nobody reads.

## Short forms

| option | result |
|---|---|
| Slots of a few sizes, with a handle for each session | Not built. A handle costs 4 bytes and a second cache miss, and a fleet's rings all outgrow a size together. |
| One string of bytes for each page of rows | Not built. Each change would move its neighbours. |
| **One size of slot for each page of 256 rows, with the rows that do not fit kept whole** | Chosen. It is `table.Sparse`. A page chooses its size afresh as it is written to. |

`BenchmarkThreeWeeks` gives these bytes a session, with a reading every 15 minutes, and as many rescued as lost.

| lost | ring, from 91 | ledger, from 34 |
|---|---|---|
| 1% | 19 | 13 |
| 3% | 30 | 17 |
| 10% | 56 | 24 |

Below level 5 the stored bytes are as before, and the frozen logs check that. Level 5 stores the short forms. A first version kept a page's spilled room after its rows had shrunk, and took 20 bytes for rows of 8.

## The other changes

- `stats.Overview` keeps a bound on the worst service, and a count of the silent sessions, for each page. Only a reading out of turn, a rescue or a command can raise the bound. `Check` tests both. Keeping just the twenty worst as readings come would not do, since their trouble fades and nothing would name the next.
- A small table names the sessions whose newest reading was clean, which spares their further copies a look-up. It changes no outcome, so it needs no level. A longer ring of notes would have needed one, and would fail again in a larger storm.
- An image copies a row before its first change, where it copied 32.
- Followers skip `list` and `describe`.
- A reading in its turn slides the window without building runs.

## All together

No change was timed by itself, and no storm was timed. These are three pairs in turn, with three nodes and the player on four cores of a busy machine. They had the seeds 5101 to 5103, and
`--shards 3 --profile full --payloads water --earlier 0 --scenario normal --meters 1800000 --rate 10000 --stations 400 --duration 4s --max-lag 1s`.

| | before | after |
|---|---|---|
| A node's peak memory, mean of three, MB | 935, 928, 952 | 877, 878, 869 |
| CPU for a report, µs | 54.9, 53.8, 48.2 | 54.9, 56.4, 52.4 |
| CPU of the whole command, s | 50.0, 51.2, 44.9 | 49.8, 51.5, 43.0 |

**So they show no gain in CPU, and two show a loss, which was not traced.** One guess is the overview's first reading, which every replica now makes in the ten seconds after an import. These runs were too short to need any ring.

## What remains

The other tables are unchanged: the row takes 87 bytes, its index 5 to 7, the trace 65, the listing 22, the index of senders 18, the digest 8 and the beat 8. That is about 215, so 166 bytes a session is out of reach while every replica holds them all.
The horizon stays in the ledger. At level 5 no counter is closed by it, and level 4 stores it there.
Tables off Go's heap were not tried. Packing feeds took 6% of a storm and 17% of a stream of clean readings, and is the largest part that was left alone.
