# Readings that follow one another

## The problem

Random payloads cannot show what a meter's history is worth. But 27M meters cannot each keep a state in the
player, several load machines must agree on every reading, and the only real series have 15 homes.

## Built-in models

A reading is a function of the seed, the meter and its turn, and takes 0.8 µs. The hard part is a total that only
grows, with no sum over the past. Each midnight's total is the home's mean times the day, plus a jitter of under a day's use,
and the day's use is then dealt out over a few draws in the busy hours. Leaks and missed readings work alike: each
block of time holds the same amount, in a place of its own.

The layouts differ on purpose from the recorded ones, which are little-endian binary: `water` is big-endian, and `gas` has
decimal digits and a checksum. Bits of a reading that the model of 3a2b6db did not foresee, after 200,000 meters:

| earlier readings | `water` | `gas` | `water-log-1h` | `water-log-6h` | `raw-wyres` |
|---|---|---|---|---|---|
| 1 | 17.8 | 23.3 | 11.0 | 40.9 | 16.0 |
| 2 | 17.9 | 23.2 | 7.8 | 41.2 | 15.4 |
| 8 | 17.5 | 23.0 | 7.6 | 40.8 | 15.2 |

So the made-up water meter is harder than the recorded hourly one, and two earlier readings are as good as eight.

## Does a file flatter?

With 27M meters, each of a file's 11,600 steps is played thousands of times. I trained on half of the homes, and
scored on the same half and on the other:

| bits not foreseen | same homes | other homes |
|---|---|---|
| `water-log-1h` | 8.0 | 16.6 |
| `water-log-6h` | 39.8 | 50.4 |
| `water-log-1h`, each meter with a date and a total of its own | 7.7 | 8.6 |
| `water-log-6h`, the same | 40.9 | 45.9 |

I took the first two rows for memorising, with the time and the total giving away the row. So I added a random number of
hours and litres to each meter's fields. The score on the same homes did not move, and the other homes' fell. So most of
the gap was the model meeting high bytes that seven homes had never shown it, which a real fleet would. What is left,
about 1 bit of 8 and 5 of 46, is how much a file flatters. The offsets change no result and need the layout, so they were
taken out again, and recorded bytes are played as they are.

One step in 780 crosses from one home to the next, and cannot be predicted. That errs the other way.

## Surprises

With a leak in every played reading, the two thirds that arrive clean teach the model that leaks are usual.
`--surprise-only-lost` leaves it only those that it has recovered. The benchmark uses that.

## Giving 27M meters a history

Filling the nodes' tables directly would be quicker, but would not show that the ordinary path builds them. A station may
offer 5,000 reports a second, so 256 stations each send for 512 meters at a time. They wait for all acknowledgements between
a meter's two readings, since a refused report can be overtaken. Nobody reads the feeds: their ends are taken from the
nodes' status and confirmed, which lets them be trimmed.

One trial, on three nodes of 4 cores of a shared machine, before the nodes kept any history: 41 s to register, and 71 s for 54M
readings, all delivered. The player held 300 MB. With `--history-bytes` of 2 GB the three nodes' disks peaked at 22 GB.

That run recovered 66.6% with the solver alone, where runs without earlier readings give 64.2%. Two things differ, and were not
separated: most meters' next counter is now known exactly, and the risk budget starts with its full five minutes of savings,
as on a cluster of any age. So the fair figure for random payloads is that of `--payloads random`, which has both too.

Silent meters beside a log get one reading, copied from one of the log's meters. Two would teach the model each of the log's steps
thousands of times over, and none would leave out their memory and their false hits.
