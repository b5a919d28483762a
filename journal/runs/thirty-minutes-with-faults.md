# Thirty minutes of a mixed fleet, with faults

[The earlier runs](thirty-minutes.md) had one profile and no fault. This one asks whether memory stays level, and the audit clean, with 27M meters of every profile while nodes fail. The first run was of be3353a8, and [the repeat](#the-repeat) of 3f3d1d7e.

**The audit was clean, and memory stayed at 6.4 to 6.7 GB a node,** but for a peak of 7.9 GB on a node that was catching up.

## Method

Three nodes of 4 cores, and the load on 6 more, shared one 32-core AMD EPYC virtual machine. Other tests kept its other cores and its disk busy. For want of disk the nodes had `--history 5m --history-bytes 2GB`, and the audit's file of 18 GB lay in memory.

    reweave sim run --credential admin.pem --profile full --scenario regional-storm --payloads water --payloads gas --payloads random \
        --fopts 0.1 --noise 0.02 --received-crc --meters 27000000 --rate 30000 --duration 30m --timeline 30s --seed 28422 --json

`sim run` plays one profile, so the load was built with [a patch](../../experiments/soak/mixed-fleet.patch). It gives each of the five profiles to a fifth of the meters, and each version of the frame to half. The nodes ran the unchanged program.

| minute | fault | `status` had a failure to spare again after |
|---|---|---|
| 3 | Node 1 is killed, and is away for 30 s | 51 s |
| 7 | Node 3 is paused for 20 s | 24 s |
| 10 | Node 2 is cut off from its peers for 40 s | 46 s |
| 13 | Node 1 is killed, and starts on an empty disk | 22 s |
| 19 | Node 2 is stopped, and starts at once | 18 s |
| 22 | Node 1 is killed, loses its marks as in a reboot, and is away for 120 s | 194 s |

## Results

| | |
|---|---|
| Audit | Clean, of 163.1M reports and 53.2M delivered readings. The slowest verdict took 5.9 s |
| Refused | 6,724 reports, once each, while node 1 caught up after its reboot. All were taken later |
| Recovered, of 3.85M readings with no clean copy | 79.0%: 92.9% of water, 88.5% of gas and 55.7% of random payloads |
| Receipt p50, p99, longest | 87, 448 and 1,508 ms. The median half minute had a p99 of 181 ms, and the worst 1,018 |
| Delivery p50, p99 | 74 and 845 ms. A repaired `plain` frame waits 2 s for its siblings |
| CPU of all nodes | 45 µs a report |
| Disk | At most 10.2 GB a node |

Node 3 was never restarted, so only it could show a leak. This is the mean of the kernel's `VmRSS`, sampled about every 10 s:

| minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| GB | 6.45 | 6.50 | 6.52 | 6.55 | 6.60 | 6.60 |

That is a rise of 2%. Its heap grew by 51 MB from minute 6 to minute 29, which [packed rows](../packed-rows.md) account for: their pages took 126, 170 and 183 MB at minutes 6, 18 and 29.
Each meter sent only twice, so the run cannot show what a week of unused counters takes. The manual's sizing allows for that.

## Also seen

- `status` put the risk of `plain` frames at 0.0015 to 0.0022 wrong deliveries a year, which is over the cap's rate. A new cluster may do that, since [its buckets open full](../../docs/risk.md#the-sum). The run's 556 failed trials were 0.3% of the 0.00005 that they open with, so it says nothing of the steady state.
- The nodes were still indexing the 54M earlier readings two minutes after the last, when the load began.
- No second pass was owed at any of four looks, since no keys or copies came late. [The release check](sixth-release-check.md) has those, in a small fleet.

## The repeat

    experiments/soak/run.sh --seed 60417

That script now has the method above, and fails unless the audit is clean and node 3's memory grows by at most 5%. The run took 35 minutes, with the import.
**The audit was clean, nothing was refused, and memory stayed at 6.5 to 6.7 GB a node,** but for a peak of 8.0 GB on node 1, which was restarted three times.

The load had only 4 cores. Other work overloaded the machine's other 16, and for about half of the run small tests of low priority shared the run's own.

| | |
|---|---|
| Audit | Clean, of 163.0M reports and 53.2M delivered readings. The slowest verdict took 6.4 s |
| Recovered, of 3.72M readings with no clean copy | 79.0%: 92.9% of water, 88.5% of gas and 55.5% of random payloads |
| Receipt p50, p99, longest | 90, 285 and 3,021 ms. The load itself was 107 ms late at p99, and 2,441 ms at most |
| Delivery p50, p99 | 74 and 746 ms |
| CPU of all nodes | 41 µs a report |
| From each fault's beginning until a failure was to spare again | 52, 23, 44, 23, 18 and 147 s |
| Disk | At most 10.2 GB a node |

| median GB in minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| Node 1 | 6.50 | 6.55 | 6.59 | 6.51 | 6.54 | 6.52 |
| Node 2 | 6.52 | 6.57 | 6.58 | 6.61 | 6.67 | 6.63 |
| Node 3 | 6.52 | 6.55 | 6.58 | 6.60 | 6.68 | 6.64 |

Node 3's heap profiles differ by about 60 MB from minute 10 to minute 30, of which 36 MB are the pages of packed rows. Its goroutines and open files stayed at about 1,400 and 1,300.

**The longest receipts were the load's own.** Four half minutes with no fault had one of 2.7 to 3.0 s, and no other had one over 1.4 s. In each of the four the load's process grew by about 300 MB, on its way to 13 GB.
No node's `reweave_ack_seconds` ever had a sample over 1 s.
