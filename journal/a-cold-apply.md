# An Apply that finds the cache cold

## The problem

The replicated state took 26% of the main job's CPU, or 11.5 µs a report, against a goal of 5. That was `Apply` on three replicas (19.5%), packing traces again (3.0%), checkpoints (1.7%), fitting models (1.3%) and the survey of the worst-served meters (0.4%).

**The goal was missed. `Apply` now takes 0.73 to 0.80 of its time, and the packing and most of the fitting have gone from a storm. By those shares that leaves about 7 µs.**

[The last attempt](a-cheaper-apply.md) was guided by `BenchmarkFollow`, in which a reading costs 2.8 µs. A node paid 8.6 for a reading with its copies. The benchmark keeps its one shard in the cache, and has no rescues.
On this virtual machine a miss that comes alone took 150 to 430 ns, and one that overlaps with others 7 to 14. Even the accounts' small tables are gone from the cache when a shard's next entry comes.

`BenchmarkStorm` has six shards take turns with 2 MB of other work. Half of its readings are rebuilt, each has three reports, and a quarter are confirmed. It logs a checksum of all states and feeds, which a change that needs no level must leave alone.

## What each change gains

The machine's speed moved by half within minutes. So the builds of one column ran at once on one core, for twelve rounds, and the figure is their samples in `Apply`. The best of three rounds, which the benchmark prints, differed by up to a fifth between such runs.

| ns for a reading with its copies | run 1 | run 2 | run 3 | gain |
|---|---|---|---|---|
| Before | 8,103 | | 8,163 | |
| Changed rows are marked in batches | 8,234 | | | None at 80,000 rows, and 2.6% at 1.5 million |
| Rings with chains, and three rounds of reading ahead | 7,359 | 7,953 | | 11% |
| Both buckets in one page, a few kinds at hand, one allocation for a held copy, and roomier traces | | 7,856 | | 1% together |
| The latest rescues lie in the session's row (level 7) | | 7,254 | 6,532 | 8% |
| Offers are built in place, and a few look-ups are spared | | | 6,250 | 4% |

From first to last, `plain` went from 7,541 to 5,520 and explicit frames from 7,515 to 5,925. The figures include what other work changed in the shard meanwhile.

Two clusters also ran at once on the same four cores, each with 400,000 meters and 4,000 packets a second. Their entries are small, so each reading costs more than in the main job.

| µs a report, one run | 860b9b12 | 1723a1b1 |
|---|---|---|
| `Apply` | 15.1 | 12.1 |
| Fitting models | 6.9 | Under 0.05 |
| Packing traces again | 1.6 | Under 0.05 |
| The survey of the worst served | 0.4 | Under 0.05 |
| Checkpoints | Under 0.05 | 1.8, since one whole copy fell into the sample |

## The accounts stay replicated

The plan was to make accounts, notes and watches on the leader alone, to propose their sums, and to have a new leader count again from the feeds. Leaving parts out of the benchmark showed what that could save:

| left out, after the rings had their chains | share of `Apply` |
|---|---|
| The ledgers' bits of rescues | 15% |
| Accounts, notes and watches, with the rescues that they take back | 14% |
| Both | 27% |
| The index of senders | 21% |
| That and the traces | 33% |

The ledgers were the larger part, and could not leave: a meter's rescues are shown for its last 128 counters, which may be older than the feeds. The rest is about 11%, of which the two followers have two thirds.
That is 0.5 µs a report, before the sums are paid for, and each shard would propose a row for nearly every station. A verdict now also says whether its copy took a rescue back, so the notes decide bytes of a feed.
So the leader's accounts were not built, and the figures stay exact through a failover with no recount. Only the survey left the followers, which keep their pages summed up and no more.

## Rescues in the row

A ledger is a short form in a sparse page. A change expands it, shortens it, and in a young fleet spills it. The study proposed 32 bits in the row and no ledger, which takes 108 MB and narrows the 128 counters to 32.

The row had a byte that nothing read. It now has the last 8 counters' rescues, and a rescue moves to the ledger when it leaves those. So that work is put off by two hours and not saved, but for the rescues that a clean copy takes back meanwhile.
A storm of over 8 readings pays as before, and the benchmark's storm has one.

The first version emptied the row only where the accounts were told of a slide. A tombstone's join raises the counter too, and the simulation's check of the new invariant found that. The counters now announce every such jump themselves.

## Room in a trace's slot

A chunk's sieve was chosen from the rows as they were, so each third reading spilled, and each fourth. It is now also shown each sampled trace as it will be after a few more. These are 131,072 water meters:

| after reading | 1 | 2 | 3 | 4 | 8 |
|---|---|---|---|---|---|
| Packings before, and bytes a trace | 2, 27.3 | 1, 41.5 | 1, 48.0 | 1, 45.8 | 0, 46.8 |
| With aged traces in the sample | 2, 28.2 | 1, 45.5 | 0, 48.1 | 1, 46.6 | 0, 47.8 |
| With those weighing half of it (chosen) | 2, 26.7 | 1, 45.5 | 0, 45.8 | 0, 46.1 | 0, 47.3 |

The second row failed because a chunk is packed when an eighth of its meters have a second reading, and only those can be aged. **A fleet with just two readings, such as the main job's, takes 4 bytes a meter more.** An older one takes what it did.

## Fits that learn nothing

A fit of 4,096 water readings takes 130 ms, and gained 0.1 to 0.5 of 18 bits, which is what knowing its own rows gives. A kind that is due is now first scored on its fresh samples, in 2 to 5 ms. It rests unless its surprise, its gaps or its share of strange rows has moved.

- When traces first show steps, the surprise stays and a fit may yet gain. It gained 3 bits for a made-up log, and none for water. So the fresh rows alone are fitted once, as a rehearsal.
- The first version rested as soon as a fit gained nothing. Then 2% of meters with new firmware never got a model of their own, since the sample had too few of them at that fit. Strange rows now bring sixteen fits.
- Random readings are all strange, so they are fitted as often as before.

These are pairs that ran at once, with and without the reviews and the buckets in one page. Each had a node killed, about 32,000 lost readings, and a clean audit.

| recovered, % | without | with |
|---|---|---|
| Water, after 2 readings | 99.10 | 99.11 |
| After 12 | 99.21 | 99.21 |
| Real water totals and gas | 98.54 | 98.50 |
| A leak in every reading | 95.71 | 96.41 |

`sim score` gave the same to within one reading in 12,900, for water and two real series, after 2 and 8 readings. In `experiments/buckets`, one page loses 2.0% of the entries where any two buckets lose 1.8%, if 5% are never removed.

## What failed

| idea | result |
|---|---|
| `PREFETCHT0` in place of loads | Within 2% either way, in three runs |
| Batches of 128 operations | The same |
| Varints with no branch on their length | 189 ns for a reading's headers, against 74. It was taken out again |
| A build guided by the benchmark's profile | 2% slower, in one run |
| Eight held copies in one allocation | Not kept. One that lingers would pin seven, and break the bound on their memory |

## Not built

- **A second path for the usual reading.** By the profile it could skip about a tenth of `Apply`, in pieces of 20 to 60 ns. Building in place gained 2 to 3% with no rule written twice.
- **Traces that mark no change for checkpoints.** They are about half of the checkpoints' 1.7%. A restarted node would have to push every reading since the whole copy, or predict from stale traces, and replicas' images would differ.

## What stands in the way

In the benchmark's last profile, traces and the index of senders take 31%, reading ahead 14%, decoding 11%, verdicts 7%, counters 7% and the accounts 6%.
A reading visits about 25 cache lines in nearly as many pages, of which five pages are the index's. Every node needs that index at once when a leader fails. Halving the rest needs fewer places for each session, such as one row for its digest, its trace and its beat.
