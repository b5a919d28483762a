# Two buckets for each entry of the sender index

## The problem

Keeping the index [within `Apply`](a-cheaper-apply.md) cost recovery after twelve earlier readings. A trial had lost 0.2 points for an unknown cause.
The real code lost 0.4, although it makes the same changes to the index as before.

All runs here had three nodes and the player on four shared cores, and clean audits:

    reweave sim run --profile full --payloads water --scenario storm --stations 300 --meters 300000 --rate 12000 --duration 18s --earlier 12 --seed 71

| recovered, % | seed 71 | seed 72 |
|---|---|---|
| Lessons in a queue, as in 0.7 | 98.89 | 98.95 |
| Within `Apply` | 98.46 | |
| The same, with a refill forced after the earlier readings | 98.98 | |
| Within `Apply`, with two buckets (chosen) | **99.15** | **99.17** |

## The cause

The first guess was that entries had been made with older models. That was wrong: a log of every fit showed the same masks and guesses from first to last.

Counting the removals that found their entry showed it. In the storm, 82% did. After a forced refill, 97% did, and that fell to 88% within 18 s.

A bucket has 14 slots, and 10.8 entries on average. So 3% of the entries find no room, and that was the figure by which the table had been sized.
But a bucket that is full **for a moment** ousts its oldest entry for good, and every delivery passes new entries through the buckets. In a fleet that sends in turn, the oldest entry is the next to be needed.

Release 0.7 has this loss too. Its benchmarks hid it: their rush of earlier readings overflowed the queue of lessons, which caused a refill just before the storm. A steady fleet gets no refill.
`sim score` hides it as well, since its silent meters never send.

## The options

`go run ./experiments/buckets` models the table. These are the shares of entries that are gone when they are needed, in the same memory:

| % | one bucket | its neighbour, if it is full | any second one, if it is full | the emptier of two (chosen) |
|---|---|---|---|---|
| Filled once | 2.9 | 0.9 | 0.4 | 0.0 |
| A rush of 12 readings, in 16 groups | 8.0 | 2.9 | 2.6 | 0.0 |
| A steady fleet | **15.1** | 6.4 | 1.9 | 0.0 |
| The same, if 5% of old entries are not removed | 16.2 | 8.0 | 3.0 | 1.8 |
| If 30% are not | 19.3 | 14.3 | 10.3 | 10.0 |

Two others were judged on paper. A refill after each round of the fleet would halve the loss at best, and walk all traces every 15 minutes. A third more room takes 160 MB at 27M meters.

## The price

A look-up reads twice the entries. Among 8M meters (`BenchmarkIndex`, two runs each):

| | one bucket | two |
|---|---|---|
| Senders found, in a table that was filled once | 99.27% | 99.75% |
| False hits, a look-up | 0.010 | 0.020 |
| Look up, ns | 385, 401 | 442, 452 |

No spare bit can halve the false hits again, since 14 entries of 36 bits fill the line. So the test of a full index now allows 0.03 where it allowed 0.025, and measures 0.028. That is a trade.

It costs up to 3% more failed tag trials. `sim score` counts those, since its index is as full as a whole fleet's, and it tries the silent meters at a false hit's address. With seed 7101, before and after both changes:

| case | lost readings | recovered | failed tag trials |
|---|---|---|---|
| `full`, water, `--model day` | 5,106 | 4,072, 4,084 | 30,286, 30,217 |
| `full`, water, `--model storm` | 8,156 | 7,746, 7,752 | 15,881, 15,885 |
| `full`, water and gas, twelve earlier readings | 8,136 | 8,000, 8,000 | 15,068, 15,496 |
| `full`, lost readings wholly rewritten | 8,159 | 5,925, 5,924 | 49,562, 49,692 |
| `strong`, gas, 30% unheard | 8,156 | 7,469, 7,469 | 681, 700 |
| `plain` with the received CRC, a small fleet | 8,156 | 6,515, 6,522 | 26, 26 |

None delivered a wrong reading. No run had a steady fleet on real nodes, where the gain should be about half a point, nor over 400,000 meters.
