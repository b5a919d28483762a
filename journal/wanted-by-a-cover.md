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

## On sixteen machines

Sixteen machines with 270M meters took 45 µs a report in a regional storm, and three with the same load each took 27. I had expected the lists to be much of that. **They were 0.5% of the CPU, or 0.2 µs.** On 24 machines, release 0.7's lists had been 0.95%.
What grew was the work on copies that reach the search with the wrong address.

| µs a report | three | sixteen |
|---|---|---|
| Looking up other nodes' lists | 0 | 0.2 |
| The pool, with comparing copies with their addresses' meters | 0.2 | 1.3 |
| Blind searches | 0.1 | 0.5 |
| Trying the search's candidates | 0.1 | 1.1 |
| The lobby, which lists those meters | 0.2 | 0.5 |
| The sift, with its reads, at eight meters an address in place of one | 0.3 | 1.3 |
| Checking clean frames and siblings, likewise | 1.1 | 2.0 |
| All of the leader and the search | 4.1 | 9.9 |

An advertised copy's answer takes four or five pulses: the list goes to a replica, the referral to its leader, the frame through the log, and the verdict back. The lobby waited 400 ms. By the time that it spent on copies whose wait had ended, I reckoned that most answers came later. Each such copy was compared with the eight strangers at its wrong address under 28 counters, and then searched blind.
It now waits 1.3 s. The far counters had also escaped their price whenever one of the eight had a bookmark, and no longer do. The sift reads bookmarks only if a copy may lie elsewhere, and the glimpses fetch their sessions together.

I expected 2.5 µs from the first two. **A later run on 24 machines did not bear that out.** These are percentages of the CPU, and the two runs had other hosts and other changes too.

| | sixteen, before | 24, after | three, before and after |
|---|---|---|---|
| The lists | 0.5 | 0.6 | 0 |
| The lobby | 1.1 | 0.7 | 0.6, 0.4 |
| The pool, blind searches and their candidates | 6.3 | 6.6 | 1.5, 1.7 |
| The sift | 2.9 | 1.7 | 1.1, 0.6 |
| All of the leader and the search | 21.9 | 18.7 | 15.0, 11.4 |

The far counters still took 1.5, through their priced branch, so they find enough to pay. The candidates were also tried with counters below their meters' next, which means that some reports were late or out of order.
My guess is now that these are mostly copies which no node knows, and that they cost more because each address has eight meters, and not because there are more nodes. Counting the lobby's outcomes on separate machines would settle it.

The longer wait stays, since four or five pulses of 100 ms exceed the old one. Six small nodes, with one killed, recovered 99.07% before and 99.05% after, of 41,000.
A copy that no node knows is now searched 0.9 s later in a large cluster.

## Why the lists still go to a cover

| design | finding |
|---|---|
| Solve the checks for one burst over the address, and send the copy to that shard alone | I built it. In 1.1 µs it gave the address of 31% of such copies under `bytes`, 26% under `mixed` and 43% under `symbols`, and a wrong one for 1% at most. A whole Quick search gives 34, 33 and 49% (`go run ./experiments/aim`). That would save a third of 0.2 µs, so it was dropped |
| Partition the index by fingerprint | Still the only one that does not grow, and not built. Each reading would send six changes to two or three nodes, which I reckon at 40 to 55 bytes a report. In that storm the lists are about 45 on 24 nodes. All nodes would also have to agree on their masks |

So the lists still grow, by about 0.01 µs a report for each node in a regional storm. A storm at every station has 3.5 times the copies.
