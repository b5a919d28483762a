# Thirty minutes at Fernmoor's load, on separate machines

The targets are a delivery p99 of 75 ms, a receipt p99 of 130 ms, and 6.5 GB a node.

Three AMD EPYC virtual machines of 4 cores and 16 GB, on shared hosts. Their network is a tunnel, which runs on the same cores,
with round trips of 0.6 to 1.6 ms. Two load machines of 8 cores each run

    reweave sim run --credential admin.pem --profile lean --scenario normal --payloads water --meters 27000000 \
        --rate 30000 --share I/2 --duration 30m --timeline 1m --json --start-at T

after the same with `--register-only`. Percentiles are the worse share's. Memory is the kernel's `VmHWM`. Larger tests ran on other
machines meanwhile, and they cost these nodes up to a third more CPU, so the hosts are not independent.

## The first run missed two of three (bc3c2d2)

| | |
|---|---|
| Audit | Clean, of 159.8M reports, with no refusal. The slowest verdict took 4.2 s, and 90.6% were recovered |
| Receipt p50, p99 | 83, 123 ms |
| Delivery p50, p99 | 47, **91 ms**; by the minute 80 to 98 |
| Memory | 6.2 GB at the start, and **6.8 to 7.1 GB** at the end. `status` said 6.2 throughout |
| Stored | 67 bytes a report |

### The pulses were out of step

One machine had always given 60 ms. Its nodes share a clock. These machines' clocks were 0.2, 7.7 and 23.0 ms from a fourth's, so their
pulses began up to 8 ms apart, and each phase waited for the last node or gave up on it. I had believed the package's comment, that a
wrong clock costs "at most one period". It does, and one period is the whole margin.

3.6% of readings are rebuilt, so the p99 is the 72nd percentile of those. They take one pulse more than a clean reading.

| 2M meters, 30 or 40 s, clocks up to 12 ms out of phase | delivery p50 | p99 |
|---|---|---|
| Pulses by each wall clock, from a load machine of 4 cores | 53 | 111 |
| The same with `--pulse 25ms`, on other machines. Receipts took 137 ms at p99, and the CPU was the same | 58 | 114 |
| The clocks set by hand. A stall of 1 s spoilt the tail, and the load machine was 16 ms late | 40 | 159 |
| **Pulses by one node's clock**, from a load machine of 8 cores | 38 | 76 |
| That with no damage | 35 | 54 |
| That again, in intervals of 10 s | | 143, 72, 76 |
| That with `--linger 5ms` | | 81, 80, 71 |

| way to keep step | |
|---|---|
| Ask for NTP within a millisecond | The default should be right, and virtual machines drift |
| Start a pulse when the first node's message comes | Its gathering takes a varying few milliseconds, which all would inherit |
| **Stamp that message, and follow the living node of the lowest id** | Chosen. It is 8 bytes in a message that was going anyway. The least delayed stamp of each second counts, plus half the least round trip, so distant nodes with good clocks lose nothing |

A node keeps its shift when it becomes the first, so a failover moves no pulse. The first release sends no stamp, and is not followed.

Not built: a second proposal in each pulse for rebuilt readings. It would save them about 8 ms, for a third more entries and one more sync.

### The kernel refilled what Go had given back

Go's own count was flat, and `status` showed that count. The kernel's rose by 50 MB a minute. Tables grow by replacing their last chunk,
and each chunk was advised `MADV_HUGEPAGE`. The advice outlasts the array. Go had returned 1.4 GB of such holes, and `khugepaged`, which
by default collapses a range with one page in use, was filling them again. `MADV_NOHUGEPAGE` on freeing would have barred later
use of huge pages there. So kernels that have `MADV_COLLAPSE` get no lasting advice, and `status` gives the kernel's count.

That first collapsed each page of a new array at once, which was a mistake. A collapse waits for every processor of the machine, and arrays are made at start
and inside `Apply`. On a crowded machine nodes took 6 to 20 s to start now and then; that this was the cause is likely, and not proven. Making 128 MB took 96 to 605 ms, by the load
on *other* cores. Now a page is advised, touched and barred again, which took 11 to 87 ms for as many huge pages. A later collapse lifts the bar for its own moment.

### The limit on the heap ate the headroom

Go collects 3% under its memory limit, and b49be85 allowed for half of that. At 27M meters 165 of the 256 MB were left: 1.3 collections
a second and 4% of a node, and 9 a second while history was loading. By the runtime's formula 40 MB would be left at 14 GB, and none
at 17. The limit now inverts that formula.

## The second run kept its memory, and missed both waits (54dc181)

| | |
|---|---|
| Audit | Clean, of 159.8M reports, with no refusal. The slowest verdict took 4.4 s, and 90.6% were recovered |
| Receipt p50, p99 | 87, **139 ms**; 123 to 126 in each of the first 16 minutes, and then up to 204 |
| Delivery p50, p99 | 46, **120 ms**; 78 to 96 in those minutes, and then 94 to 194 |
| Memory | Flat at 6.4 GB. The peak was 6.49, with the import |
| Stored; written to the device, over 9 minutes | 67; 153 bytes a report |

The same work took a node 1.1 cores at first, and up to 1.8 in the bad minutes. Profiles of minutes 7 and 21 had the same shape, the hosts then withheld 2%, and new
clusters slowed as much at the same time. Those minutes came after my own large tests had ended, so others probably shared the hosts. These are the short runs on the new pulse:

| | CPU a report, µs | receipt p99 | delivery p99 |
|---|---|---|---|
| 27M meters, 90 s, shortly before that run | 35 | 124 | **74** |
| 2M meters, 40 s, during it | 45 | 128 | 88 |
| The same with `--pulse 16ms`, on other machines | 56 | 170 | 171 |
| 62d01fb with random payloads, in the bad minutes | 39 | 85 | 96 |
| Then today's code on its machines, with history, twice | 51, 55 | 133, 157 | 107, 144 |

So 75 ms is reached only on quiet hosts, with nothing to spare, and **not for 30 minutes**. On busy hosts the wait is no better than the first release's, which rebuilds half as many.
A rebuilt reading's commit and search must fit in one pulse, or it takes a third. A search that began before the copy's commit would give it that room. It was not built.
