# Asking a few nodes about wanted copies

## Problem

A copy with a damaged address may be from a meter of any shard. A node of a large cluster sent a list of such copies to every peer once a pulse, and 400 ms later sent each that was still unexplained to every peer again, as a `Seek`.
So a report's cost grew with the cluster: it took 4.3 µs to receive those messages at 12 nodes. [The earlier entry](twenty-four-nodes.md) had judged that harmless, from a load with no noise.

## Options

| option | finding |
|---|---|
| Partition the index by fingerprint | Not built, for the earlier entry's reasons. It is still the only design whose cost does not grow. |
| **Ask nodes that hold all the other shards between them** | Kept. Every replica has a shard's senders and deliveries, so a follower can answer. Each list names the shards that its receiver is to answer for, and a copy is still referred once. |
| Let a node whose index is filling pass the list on | Not built. After new fingerprints all nodes refill at once, and each list would then be sent by every receiver. |
| **Say in the beacon whose index is ready** | Kept. That was all that `Seek` was for. If no replica of a shard is ready, all are asked. Release 0.7 never says that it is ready, and takes the list's new end for a copy that is cut short, so no level is needed. |

A copy is advertised a second time only if this node's index had named a stranger for it, or if the ways between the nodes have changed since.

## Counts

The nodes shared 4 cores, with 60,000 water meters, 2,000 readings a second of a storm, 25% noise and a pulse of 72 ms. Each row is one run of 94,421 reports, with counters built in. Trust its counts, and not its times.

| nodes | look-ups a report, from lists and from `Seek` | bytes a report | referrals a report | recovered, % | delivery p50 and p99, ms |
|---|---|---|---|---|---|
| 3, before | 0 | 0 | 0.087 | 99.24 | 58, 180 |
| 3, after | 0 | 0 | 0.087 | 99.28 | 55, 174 |
| 6, before | 0.47 + 0.26 | 84 | 0.083 | 99.08 | 55, 182 |
| 6, after | **0.26** | 32 | 0.081 | 99.08 | 68, 210 |
| 12, before | 1.19 + 0.57 | 202 | 0.082 | 99.05 | 94, 314 |
| 12, after | **0.67** | 83 | 0.079 | 99.05 | 85, 256 |

That is 36 to 38% of the look-ups. I had expected the cover alone to save two thirds, as it would if nodes held their shards in fixed threes. But placement spreads them, so a node asks 3.0 of 5 peers, 6.3 of 11 and 14.0 of 23.
The cost therefore still grows with the cluster, at 0.06 look-ups for each further node in place of 0.16.

A follower's referral has to cross the network, which the earlier design avoided, and that can add a pulse to a reading whose only copy has a damaged address. The cover prefers a shard's leader if that is asked anyway.
These runs cannot show what is left: the waits rose at 6 nodes and fell at 12, each along with the machine's load. That needs separate machines.

With one of six nodes killed after 5 s, 0.7 recovered 99.08% of 7,645 readings with a p99 of 182 ms, and the code at the end of this work 99.06% with 190 ms. That is one run each.
