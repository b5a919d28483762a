# Winning back CPU, and the import's time

## Problem

History and packed feeds made a report cost 17 µs at saturation against 62d01fb's 11.5, and an import take 44 to 53 s against 25 to 34.

All figures here are from a scaled model on 6 cores of a crowded machine, with the player on the same cores and the builds in turn:

| model | nodes | shards | stations | meters | packets a second |
|---|---|---|---|---|---|
| Normal | 3 x 2 cores | 24 | 900 | 1M | 15,000 |
| Saturated | 3 x 1 core | 12 | 450 | 500,000 | 75,000 |
| Import | 3, sharing 6 cores | 12 | | 6.75M, a quarter of 27M | |

`perf` showed where a saturated node differed. Feeds took 15% against 2%, applying 29% against 15%, compacting entries 3%, and fitting models 4%.
Receipts had become cheaper. At the normal load the largest single item, in both builds, was Go's monitor thread: 8 to 12%.

## Kept

| change | measured |
|---|---|
| A strained node writes whole segments plain, and packs them afterwards | Feeds fell from 15% of a saturated node to 4% |
| An entry's places are gathered, and then read in one tight loop. A reading is decrypted from its standard frame | `BenchmarkCleanReports`: 3 to 14% less, in three pairs |
| Tables grow in large steps during an import, and give the room back a second after. Index cells are read ahead | With the next, 18.8 s to 15.2. 62d01fb took 11.7 |
| An import's commands are decoded into pooled memory | 3 to 4% of that, and 170 MB of its peak |

| saturated, two runs of 16 s | 62d01fb | before | after, with the slack below |
|---|---|---|---|
| µs a report | 11.5, 12.1 | 16.6, 16.2 | 13.8, 14.1 |
| Refused | 1,684, 21,314 | 126,963, 104,487 | 559, 10,043 |

### Packing later

[An earlier note](a-flat-profile.md) refused this, since it triples the disk's load and leaves history without filters. So a feed packs at once while the log's
syncs are slow, and begins no plain segment on a filling disk. Once the strain is over, it packs one old segment for each new one. A segment stays plain after a restart, or
after ten minutes, because a later write would put off its deletion. Under strain a replica writes about 190 bytes a report to its feeds, and 70 more when it catches up.

Thinking through restarts found an older fault. A restart finds blocks past its checkpoint, and after an accepted loss the log gives other ones. A pack from
before the crash could then be read in place of the new plain blocks, and replace them for good. A plain block could hide a new pack too.
`TestBlocksFromBeforeACrashNeverShowThroughOthers` failed on its first seed, with no postponing. Each write now makes the other file agree.

### The import

To waste at most a fiftieth, a table's last chunk grew in steps of 4,096 rows, so each row was copied a dozen times. That was a fifth of the profile.
Of what remains, the largest part is the kernel clearing new memory: 10 CPU-seconds against 4, since traces and the collector's headroom double a node's size.

## Taken out: slack for the timers

While any goroutine runs, Go's monitor naps for 20 µs at a time. Only an inherited timer slack reaches that thread, so commit a0c2785 had `serve` start itself afresh with 500 µs.

| normal load, pairs of 10 or 12 s | without | with |
|---|---|---|
| µs a report | 60.1, 60.0, 57.1, 58.0, 61.4, 61.6 | 55.3, 55.0, 56.5, 54.0, 54.3, 55.6 |
| Delivery p99, ms (one pair was not kept) | 87, 95, 76, 90, 71 | 119, 106, 88, 100, 108 |

My first runs, when the machine was quieter, showed the saving and little cost. These show both, and 200 µs had the cost without the saving. Consumers wait for
delivery, so it went. I did not find why half a millisecond becomes twenty. A guess is that a thread in a blocking call keeps one of only two processors for longer,
so it is worth trying again on nodes of 4 idle cores. With it a normal day cost 50 to 51 µs, against 53 to 55 before and 47 to 49 for 62d01fb. Without it, little of that gain is left.

## What did not help

| idea | finding |
|---|---|
| `PREFETCHT0` in assembly, for the tight loop | 3,095 and 3,296 ns a report, against 3,078 and 3,398 in plain Go |
| Keys and columns in one pass over a pack, with each block read ahead | Verdicts took 310 to 370 ns, against 240 to 300 |
| A small table for a frame's address and counter; two shifts in place of six to gather bits | Within the noise |
| No headroom for the collector from the rate of allocation | Nothing at the normal load, and 5% worse when saturated |

## What is left

A node with 48 shards spends a third of a core on 3,000 reports a second: entries, syncs and wakings that come with every pulse.
Allocation is 6% of a saturated node, the largest part of it AES key schedules. Half of JetStream's CPU and a million reports a second are both still missed.
