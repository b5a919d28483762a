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

## A second attempt

A normal day still cost a tenth more than in 62d01fb. The profile was as flat as before: receipts had saved 12 points, and applying, packing and compacting had taken more than that.
A trace at a low load showed what is fixed. In each second a node's threads slept 2,600 times, and Go's monitor as often again, at some 25 µs a time.

**The timers' slack looks right for nodes of four cores or more, but is still out.** With `GOMAXPROCS=4` it delayed nothing that I could measure, which fits the guess above. I set it from outside, in runs of 12 s at 9,000 packets a second:

| slack of 500 µs for | µs a report | delivery p50, ms | p99 |
|---|---|---|---|
| No thread | 90.5, 97.0, 99.1 | 29.5, 30.3, 31.7 | 78, 106, 69 |
| The monitor alone | 89.6, 84.5, 92.1 | 29.9, 29.5, 31.7 | 83, 73, 82 |
| All | 87.3, 89.8, 87.6 | 30.3, 30.9, 31.1 | 66, 65, 72 |

The monitor alone would need a privilege, and passes its slack on to the threads that it starts. To bring it back, take a0c2785, and return early if `runtime.GOMAXPROCS(0) < 4`.
It changes every timer of a node, and so needs the whole fault suite, several times. It has passed only `TestOverload` twice, and `TestFailover`, `TestAllKilled` and `TestSlowDiskBesideCrash` once.

**An import's garbage now earns the collector no headroom.** It had left a node of 2M meters at 1.7 GB, with 0.6 live, and so twice as [slow to die](failover.md#a-large-node-is-slow-to-die) as in 62d01fb.

Both together, in turn, on the normal model with 2M meters for 10 s. Nodes had `GOMAXPROCS=4` and shared the 6 cores. Recovery was the same, and every audit clean.

| | neither | both |
|---|---|---|
| µs a report | 59.7, 57.4, 57.7 | 51.7, 52.7, 53.1 |
| Delivery p99, ms | 254, 114, 130 | 64, 106, 61 |
| Peak memory, MB | 1,835, 1,707, 1,777 | 1,215, 1,208, 1,197 |
| Import, s | 5.4, 5.3, 5.7 | 5.6, 5.3, 5.7 |

The CPU is the slack's gain, and the memory the headroom's. The p99s are mostly the crowded machine's. In a storm with 27M meters the gain was lost in the noise. On whole cores at the full rate, expect less: [an older trial](pulse-and-transport.md#what-did-not-help) saved 3%.

For small effects I changed one node of three, and then each other one, since the first node costs a tenth more in every run:

| change | that node's CPU |
|---|---|
| The headroom alone | No change |
| Huge pages at once for a small heap too | No change |
| Leaving `TCP_QUICKACK` alone, which is 1.6% of the profile | 1% more |

I left the other leads, for their share of a node: AES key schedules 1.3%, writing traces 0.5% with random payloads, and fitting models 1.7% with water.
In a storm with water, the search is 23% and packing 7%. Nearly half of the latter is segments that the run's earlier readings had left plain.

## What is left

A node with 48 shards spends a third of a core on 3,000 reports a second: entries, syncs and wakings that come with every pulse.
Allocation is 6% of a saturated node, the largest part of it AES key schedules. Half of JetStream's CPU and a million reports a second are both still missed.
