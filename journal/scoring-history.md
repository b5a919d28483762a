# Scoring repair from history

**Problem.** `sim score` ran 48 shards side by side, each on its own. History joins them: one set of models and one index
serve all, and a reading may teach only after it is delivered. The score must still be the same each time.

| option | why not |
|---|---|
| One goroutine | A normal day needs 500,000 readings for 20,000 lost ones |
| Models and an index for each shard | Each would learn from a 48th of the log, and fit 48 times |
| Shared state, changed as shards go | The result would depend on the scheduler |

**Choice.** Shards work on a batch while the registry stands still, and its deliveries are applied between batches. A batch
ends before any meter comes twice, so a fleet of 15 meters scores correctly, if slowly.

**27 million meters.** A real index of that size takes 540 MB. Its losses and nearly all of its
false hits depend only on how full its buckets are, so the score keeps a small one equally full. What that misses: chance
matches of a whole fingerprint (about 0.1% of look-ups), and that a fleet of 27 million needs 29 sure bits for a
fingerprint, where the small index accepts as few as 21. So a type with very few steady bits is flattered when its address is
damaged. Meters that are not in the log borrow the type and trace of one that is, so strangers cost what they would.

**Mistakes.** Fits were first spaced by all readings delivered, first ones included, which teach nothing. A log with one
earlier reading a meter then never got a model, and scored 64%. And 16 map look-ups for each address, nearly all beyond the
fleet, were being timed as repair: 81 µs against the old score's 58 on the same log.

**Leaks.** With a leak in every lost reading, the models learn leaks from those recovered. Before the predictor allowed for
leaks, `lean` scored 80 that way and 72 with a model that had seen none. Now it is 82 and 80, the second with the sender given.

## Results at commit 9cc7ee9

The commands are in `docs/recovery.md`. Cells are normal / storm. The machine was fully loaded, which about doubles the times.

| logs | profile | bytes on air | recovered, % | airtime per reading | failed tag trials per reading | mean µs | longest µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bytes` | `lean` | 55 | 90.9 / 94.1 | 0.964 / 0.688 | 0.34 / 1.50 | 99 / 72 | 1251 / 1042 |
|  | `spread` | 55 | 98.3 / 98.9 | 0.961 / 0.677 | 0.03 / 0.15 | 44 / 37 | 1173 / 1167 |
|  | `strong` | 64 | 97.4 / 98.4 | 1.087 / 0.763 | 0.01 / 0.04 | 83 / 70 | 1104 / 979 |
| `symbols` | `lean` | 55 | 96.1 / 97.6 | 0.962 / 0.678 | 0.14 / 0.66 | 75 / 57 | 1265 / 1478 |
|  | `spread` | 55 | 99.6 / 99.8 | 0.961 / 0.673 | 0.01 / 0.03 | 34 / 28 | 1212 / 993 |
|  | `strong` | 64 | 99.5 / 99.7 | 1.085 / 0.760 | 0.00 / 0.01 | 60 / 53 | 938 / 863 |
| `lost-tail` | `lean` | 55 | 34.8 / 42.1 | 0.986 / 0.830 | 1.37 / 6.17 | 247 / 316 | 1849 / 1703 |
|  | `spread` | 55 | 93.7 / 95.7 | 0.963 / 0.683 | 0.06 / 0.34 | 58 / 48 | 1282 / 1197 |
|  | `strong` | 64 | 77.0 / 83.6 | 1.095 / 0.803 | 0.18 / 1.06 | 173 / 172 | 1547 / 1486 |
| `bytes`, a leak | `lean` | 55 | 82.1 / 88.1 | 0.968 / 0.701 | 0.24 / 1.27 | 226 / 158 | 2082 / 1461 |
|  | `spread` | 55 | 88.0 / 91.7 | 0.965 / 0.693 | 0.20 / 1.33 | 242 / 219 | 1652 / 1713 |
|  | `strong` | 64 | 93.1 / 95.4 | 1.088 / 0.771 | 0.01 / 0.03 | 135 / 91 | 1421 / 1036 |
| `bytes`, an alarm | `lean` | 55 | 83.1 / 88.4 | 0.967 / 0.701 | 0.42 / 1.79 | 297 / 206 | 2134 / 1442 |
|  | `spread` | 55 | 87.8 / 92.0 | 0.965 / 0.692 | 0.24 / 1.45 | 260 / 197 | 2064 / 1522 |
|  | `strong` | 64 | 91.9 / 94.7 | 1.089 / 0.773 | 0.01 / 0.05 | 194 / 158 | 1619 / 1111 |
| `bytes`, random payloads | `lean` | 55 | 50.3 / 66.8 | 0.980 / 0.756 | 1.04 / 2.14 | 88 / 56 | 702 / 442 |
|  | `spread` | 55 | 50.3 / 66.8 | 0.980 / 0.756 | 1.04 / 2.14 | 91 / 65 | 726 / 438 |
|  | `strong` | 64 | 83.4 / 89.4 | 1.092 / 0.787 | 0.02 / 0.08 | 57 / 32 | 599 / 318 |

| damage model | `lean` | `spread` | `strong` |
| --- | --- | --- | --- |
| `agreeing` | 94 / 95 | 99 / 99 | 99 / 99 |
| `bytes` | 91 / 94 | 98 / 99 | 97 / 98 |
| `collision` | 87 / 91 | 95 / 97 | 86 / 91 |
| `fading` | 80 / 87 | 85 / 91 | 86 / 92 |
| `long-bursts` | 76 / 82 | 87 / 92 | 86 / 91 |
| `lost-tail` | 36 / 42 | 93 / 96 | 77 / 84 |
| `mixed` | 83 / 89 | 97 / 99 | 93 / 96 |
| `neighbour-bins` | 96 / 98 | 98 / 99 | 89 / 93 |
| `pulses` | 99 / 99 | 99 / 99 | 99 / 99 |
| `scattered` | 96 / 97 | 96 / 98 | 93 / 96 |
| `symbols` | 96 / 97 | 99 / 100 | 99 / 100 |
| `symbols-aligned` | 96 / 97 | 100 / 100 | 99 / 100 |

## On the real core

**Problem.** The score had its own 360 lines for the leader and the search: when to search, how hard, and whose counters and
history to look up. It was told which copies belong together. So the published tables described a model, and a change to the
real search did not show in them.

**Choice.** The log's reports go through 48 real leaders and one real pool, on a virtual clock that stands still while they work.
The batches described above are gone. A silent meter is registered when its address first comes up, and sends two borrowed readings.
Rivals are still told the grouping, and their candidates go to the real leaders.

Seed 7101, about 5,900 / 9,800 readings with no clean copy (normal / storm), from `sim generate` and `sim score`:

| logs | profile | recovered, model | real | failed trials a reading, model | real |
|---|---|---|---|---|---|
| Households, `bytes` | `lean` | 90.8 / 93.8 | 90.8 / 93.9 | 0.33 / 1.55 | 0.62 / 2.40 |
| | `strong` | 96.9 / 98.3 | 96.9 / 98.4 | 0.01 / 0.04 | 0.03 / 0.09 |
| Households, `lost-tail` | `lean` | 35.4 / 42.1 | 35.6 / 42.6 | 1.41 / 8.41 | 1.56 / 8.91 |
| | `strong` | 77.3 / 83.5 | 77.3 / 83.6 | 0.18 / 1.04 | 0.45 / 2.47 |
| Random, `bytes` | `lean` | 47.5 / 64.5 | 47.3 / 64.7 | 1.45 / 2.50 | 1.50 / 2.88 |
| | `strong` | 83.2 / 88.9 | 83.4 / 89.0 | 0.06 / 0.15 | 0.09 / 0.30 |
| Random, `symbols` | `lean` | 66.8 / 77.8 | 66.6 / 78.0 | 0.79 / 1.70 | 0.89 / 2.64 |
| | `strong` | 95.2 / 97.2 | 95.5 / 97.4 | 0.05 / 0.08 | 0.05 / 0.10 |

The shares hold to half a point, so knowing the true grouping was worth nothing. The model understated the failed trials, by up to 2.5 times.
It ran a Full search only after a transmission's last copy, which a node cannot know. That is the likely cause, and I did not isolate it.

The manual's first table, run again with 5,000 lost readings for each cell, is within 1.2 points of the model's, and within 0.7 in 33 of 36 cells.
The rivals' table, with one such log a cell, is within 1.3. The tables of other damage models and fleets were not run again.

**Cost.** It runs on one core. A million lines took 11 s and 1.2 GB on a share of 18 cores, and now take 50 s and 3.1 GB. The profile is flat.
A stateful search cannot be timed again, as the model's was. Timed once, the longest line took 1 to 20 ms. Two runs side by side, keeping
the lesser time of each line, gave 0.5 to 10 ms with twice as many threads as cores, and took 5.5 GB for a million lines. So only logs of up to 600,000 are run twice.

**The log's own clock** was the first idea. The search learns from 400 copies a second, so two seconds at full rate would teach it little, and the
risk budget is earned by time. So a log is spread over at least a minute. A fleet of a few meters takes longer still, and its budget is then too generous.
