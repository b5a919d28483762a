# A cheaper Apply

A study of release 0.7 proposed three steps that change no format: a short path for the usual reading, the index of senders within `Apply`, and packing once.
One was built, one was replaced by tuning the general path, and one was built and left out.

**Together they take about 2% off a storm's CPU, which is too little to show in a node's total.** A follower's clean reading costs 10 to 20% less.

## Where a storm's time went

Three nodes and the player shared four cores of a busy AMD EPYC, with 300,000 `full` water meters and 20,000 packets a second. These are shares of the nodes' CPU, by `perf`, before any change:

| purpose | % |
|---|---|
| `Apply` | 19.3 |
| Of that, accounts of readings and rescues | 3.1 |
| Decoding entries | 2.2 |
| Reading rows ahead | 1.9 |
| Traces, and queueing lessons | 1.9 |
| The standard frame, and the counter | 2.2 |
| Writing feeds, of which packing is 8.0 | 10.6 |
| The historian's study | 4.3 |
| Fitting models | 2.8 |
| Checkpoints | 2.1 |

Two reports in three are further copies. So even a reading that cost nothing to deliver would take only a tenth off.

## What each step gains

`BenchmarkFollow` applies clean readings on a follower. Each figure is the best of three runs in turn. The worst was up to 60% slower, so a difference under a tenth means little.
"With history" teaches within `Apply` in all three columns, so it leaves out the cost of the old queue.

| ns a reading: alone, with history | before | the general path, tuned | and the index |
|---|---|---|---|
| `full` | 1,290, 2,088 | 1,173, 2,049 | 1,220, 1,648 |
| Explicit `full` | 1,377, 2,233 | 1,298, 2,073 | 1,345, 1,814 |
| `lean` | 1,224, 1,980 | 1,191, 2,127 | 1,165, 1,651 |
| `plain` | 1,161, 1,981 | 1,136, 1,927 | 1,238, 1,775 |

The cluster had 400,000 meters, and a node was killed halfway through 12 s. Every audit was clean.

| three seeds, in turn | before | the general path, tuned | and the index |
|---|---|---|---|
| `Apply` and the study, % of the nodes' CPU | 21.5, 21.2, 22.5 | 21.4, 21.5, 21.6 | 21.3, 17.6, 20.2 |
| Of that, teaching and the index | 4.8, 4.5, 4.3 | 5.0, 4.7, 4.4 | 3.0, 3.0, 3.5 |
| µs a report | 40.1, 42.1, 40.0 | 44.2, 40.4, 43.1 | 43.2, 39.4, 44.3 |
| Recovered, % | 99.04, 99.02, 98.98 | 98.95, 99.03, 98.97 | 99.15, 99.19, 99.16 |
| Delivery at p99, ms | 191, 261, 210 | 237, 205, 267 | 221, 193, 210 |
| Failover, ms | 268, 349, 340 | 403, 442, 359 | 373, 293, 352 |
| A node's peak, MB | 1,051, 1,091, 1,054 | 974, 1,007, 1,077 | 748, 749, 693 |

In an overload, with nodes of one core and 25% noise, the first 10 s took 125,000 and 104,000 reports a second before, and 113,000 and 127,000 after. That shows no gain.
An overloaded node used to drop lessons and refill later. It now pays for each at once.

## The usual path: not built

A second path would skip the checks of `deliver`, and build its records in place. By the benchmark's profile, that saves about 300 ns of a reading on each replica, or 1 to 1.5% of a storm.
The checks are cheap, and the time is spread over cache misses and a hundred small functions. That is too little for rules of delivery that are written twice, so the one path was tuned:

- A trace's steps are found by words, with no closure.
- A rescue clears its ledger by words. A session's first rescue used to clear 128 bits one by one.
- A page of ledgers is sized in one pass.
- A small table has a roomy index, since taking a note out of a crowded one visited the rows of all the cells after it.
- A `full` frame's cargo and tag are gathered once, and not twice. This one is in the last column.

These gain 2 to 9% in the benchmark, and nothing that the cluster could show.

## The index within Apply: built

Each replica has a `history.Scribe`, which it calls with the trace and the key stream that has just decrypted the reading. The queue, its copies and the study's goroutines have gone.

- A *recipe* predicts a mask a word at a time. For water, each probe is one load.
- Old entries are still predicted again. Finding them by the ciphertext that came would leave every wrong one behind, and [those fill the table](two-buckets.md).
- A bucket changes with AVX2. The portable code needs an atomic store for each entry that moves.
- The masks have a lock of their own, since replacing a large table holds the index's for seconds.
- Entering a reading among 8M meters takes 0.73 µs with two buckets, where it took 1.33 with one.

A wrong guess was to prefetch each bucket as soon as its fingerprint is known, to overlap with other work. Teaching then took 4.2 and 4.4% of the nodes' CPU, and 3.1% with the same prefetches in one tight loop. The likely cause is that each waited for a walk of the page tables.

This step first lost recovery. [Two buckets](two-buckets.md) has the cause, which release 0.7 has too.

## Packing once: built, and left out

`experiments/sharedpacks/trial.patch` applies to the commit that added it. A leader sends each pack to the followers in its zone. One takes it if it is of its own blocks, and waits up to 250 ms if the last one came.

A fault in the one packer would now spoil all copies, and a scrub would only find that when no good one is left. So the leader unpacks each pack before it sends it, which costs over half as much as packing.

| % of the nodes' CPU, one run each | today | shared |
|---|---|---|
| Writing feeds | 7.6 | 5.9 |
| Of that, the leader's check | | 1.2 |
| The mesh | 4.6 | 5.5 |
| `Apply`, as a gauge | 22.6 | 25.5 |

Scaled by the gauge, it saves about 2%. A strained node packs nothing, so an overload gains nothing. By the study's sizes it would about double the bytes between nodes, and it puts messages of some hundred KB ahead of heartbeats.
The patch has no tests, and no fault was tried.

## What to do next

1. Move the accounts out of the replicated state, at a new level. The study measured 2.4 µs of a storm's report for that, and 1.0 for a ledger without rescues. Ledgers, notes, watches and surveys are the largest part of `Apply`.
2. Let a refit wait longer while it changes nothing. Water's model was fitted every 10 s with the same masks, for 2% of these nodes' CPU. Check the surprises' recovery with it.
3. Give `sim score` silent meters that send, and play a steady fleet to real nodes, so that the index is measured as it runs.
4. Measure all of this at 27M meters on an idle machine. No run here had over 400,000.
