# Three times the worst storm

**Problem.** A storm everywhere at 90,000 packets a second, with 25% noise, is 355,000 reports a second. With one of three
nodes killed, eight cores have 22 µs for each. 62d01fb recovered 40% of random payloads, against 64% at 30,000.

Figures are single runs of 14 to 16 s on a 32-core machine that ran nothing else (`lean`, 9M meters, 3 x 4 cores, every
audit clean but the last). Each run had another host, and other work landed between them. A short run flatters the share, since the
search may run 7 s behind and catches up when the load ends.

| commit | added | water | random | refused, of 5 to 5.7M: water, random |
|---|---|---|---|---|
| c47e2da | Limits from memory; copies wait for siblings; requests go with the pulse | 67.5% | 56.1% | 52,000, 69,000 |
| 88559fa | The table of arrivals; the collector's headroom; the grace for a rush | 80.4% | 63.5% | 6,500, 45,000 |
| fa541b1 | The long pulse. Its host was short of CPU during the water run | 51.6% | 63.9% | 213,000, 41,000 |
| 622d128 | The first trace in one allocation | 89.1% | 64.0% | 3,400, 21,000 |
| 74eacd5 | Receipts 200 ms apart under strain. A node crashed after the load had ended, so this audit failed | 90.9% | | 0 |

Water at 30,000 recovered 93.9% (2M meters). So random payloads hold their share, water is 3 to 5 points short, and most runs
still refuse some. Two nodes are saturated, and a rebuilt reading can be 8 s late. The crash needed a search that far behind:
one worker forgot a group's last copy while another was identifying it. An empty group is now never searched.

## What the profiles said

| finding | answer |
|---|---|
| The search was 38% of a node, much of it for copies whose clean sibling was on its way, or once for each sibling | A pool that is short of CPU has its leaders keep copies back for 400 ms, before any look-up, and pass on those of one address together |
| A quarter of a copy in each packet has a damaged address and a sibling that was delivered. It was searched blind twice, and sent on as a stray | Every replica notes two hashes of each delivered frame (`shard.Arrivals`). It costs 1 to 2% of a node, in cache misses |
| The collector took a quarter of a node, for a million waiting copies and the write barriers that it keeps on | Its headroom follows the heap that has pointers. A node with few meters also spends up to 1 GB on it |
| Each candidate, referral and stray woke a link's writer | No leader serves them before the next pulse, so they go with it |
| Refusals in the first second, from a limit that had sunk while the node was idle | 0.3 s of grace |
| More of those, for a fleet with no earlier readings: 9 of 18 CPU-seconds went in regrowing the traces | One allocation |

## What failed

- **Judging noise at once**, if neither its address nor its prefix is a meter's. In 870,000 reports the auditor found 1,247
  real copies given up early. It is held like any other, and only its search is spared.
- **Leaving the pressed state at a quarter of the workers' time.** A kill tipped the usual storm into it for good, and the
  delivery p99 was 576 ms. It now ends at a half. The usual storm leaves it some 6 s after a kill, but with 25% noise as
  well it stays, at 534 ms.
- **Receipts 90 ms apart** gave a p99 of 141 ms, since a report that just missed one waited for five pulses. Timing them from
  the first report read gives 123 ms.
- **Fewer receipts saved less than I expected.** With nothing to ride on, TCP answered each read with a packet of its own,
  and reads rose to 18% of a node. `TCP_QUICKACK` is now cleared before each.
- **A pulse of 25 ms** saved 7% on a normal day, and took the delivery p99 from 64 to 85 ms.

## What is still missed

A normal day costs 36 µs a report in the steady state, against 52 for JetStream in another run. What fewer receipts saved went to
packed feeds (9% of a node), traces and accounts. `perf` shows nothing larger: applying 17%, reading stations 17%, receipts 8%, the
search 7%, the scheduler 6%. AES's key schedules are 1.5%, so they were left. Go's own profiler misleads here, as its 10 ms
ticks keep step with the pulse.

Three nodes accept 630,000 to 710,000 reports a second. At 180,000 packets a second of storm, two nodes delivered 74,000 to 104,000
readings a second, but only 10,000 were recovered in time, against 18,600 at 90,000: stations' queues pass 10 s, and the search
gets only what the clean path leaves. [search-in-overload.md](search-in-overload.md) has what followed.
