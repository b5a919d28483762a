# Admission, and two collapses

## Problem

Past its capacity a node must refuse before it acknowledges, keep its throughput level, and come back
by itself. The first design looked sound and collapsed twice.

## First design

Count reports in flight. Refuse backlog at 4,096, stations over an equal share at 24,576, and everyone
at 49,152. A refusal is cheap, so I thought that refusing would be enough.

## Collapse 1: refusals are cheap, resends are not

Three 4-core machines were offered 612,000 reports a second. They acknowledged about 70,000 and refused
5 million, for three minutes, and 189 verdicts were late (up to 10.96 s). Each station sent its whole
queue again after every retry time, and that traffic starved replication on the same links.

Two changes. The client has a congestion window, halved on a refusal. And a node does not read a
refused stream for half the retry time, which holds for clients that have no window. The same machines,
offered 385,000, then stayed level at about 330,000.

## Collapse 2: a count is not a delay

The fault test puts three nodes on one processor. Capacity was 39,000 a second; at three times that it
fell to 666. On so slow a node 49,152 reports are seconds of queue. Reports passed their 2 s timeout
after they had been stored, were refused, and were stored again: nearly all refusals were
`SHARD_UNAVAILABLE` (285,000, against 2 `OVERLOADED`).

| option | verdict |
|---|---|
| A smaller constant | Wrong for a fast node, or a slow disk |
| Adapt a limit to measured latency | Not built: it needs a target, a gain and a filter for stuck shards |
| **The limit is 0.3 s of recent throughput** | Chosen. By Little's law the wait is then 0.3 s on any machine, and below capacity the limit grows by itself |

A paused leader leaves a third of the shards stuck for most of a second, which alone would reach that
limit and refuse healthy shards' reports. So load is the median shard's depth times the number of shards.

0.3 s proved too tight. A 250 ms hiccup of the machine caused refusals, and 24 machines whose links
were saturated refused 0.1% of a load that they could carry. It is now 0.5 s.

## One station, one shard

A station that sent 5,000 different damaged copies a second of one frame filled that shard's share, and
ten reports of other stations were refused. Every limit had been fair by node, and none by shard. The
second half of a shard's room, both for reports in flight and for held copies, is now kept for stations
that have taken little of it.

## The third part: handshakes

With the nodes starved further, stations heard nothing for 0.9 s and all dialled again: 2,321 failed
connections, and nothing acknowledged. Hundreds of handshakes each had the same claim on the scheduler
as a shard. They now pass a turnstile that is held across a short sleep, so a busy node admits fewer
with no tuning. Peers and gRPC clients go round it.

## The hold time

A damaged copy was first held for 5 s, and up to 8 across elections. Verdicts then took up to 9.5 s in
single-fault tests. The search keeps a copy after its verdict, so a shorter hold costs no recovery: it
is now 4 s, and 6 at most.

## As built

| limit | value | refusal |
|---|---|---|
| A station's rate | `--station-rate`, 5,000 a second live and as much backlog. One frame repeated over 32 times in a row: 20 a second | `STATION_LIMIT` |
| Reports in flight at a node | What it lately acknowledged in 0.5 s (up to 2 s if round trips are long), from 2,048 to 262,144, and at least 32,768 for the first 0.3 s of a rush. Backlog is refused at half of that, stations above an equal share at all of it, and everyone at twice | `OVERLOADED` |
| Reports in flight to one shard | Four times its share of that, at least 2,048, and for at most 2 s. The second half is kept for streams that ask little | `SHARD_UNAVAILABLE` |
| A leader's oldest uncommitted entry | 1 s | `SHARD_UNAVAILABLE` |
| Damaged copies of the last 4 s | What would fill a sixteenth of the memory, at most 1 GB, in equal parts for a node's shards. The search has as much again. Only damaged reports are refused, and the heaviest stations' first. Once a quarter is taken, intact frames of no known session are judged at once | `SHARD_UNAVAILABLE` |
| Free disk | An eighth of the disk, at most 2 GiB, on the leader or on both followers | `DISK_FULL` |
| Failed tag checks | The risk budget | `RISK_BUDGET` |

The load is judged by the median shard, so one in trouble does not count against the rest. A stream
that was told to hold back is not read for half the retry time. Stations' TLS handshakes are paced, and
slow down when the node is busy. A node that is cut off, stopping, crowded or on a slow network asks its stations to move.

## One rule for shares

Six limits divided something among stations, by three rules.

| limit | rule until then |
|---|---|
| Kept frames, far searches, risk | A station may have more while it has less than is left |
| In flight to a shard, held copies | The second half is for stations with under an eighth |
| In flight at a node | Above the limit, only stations with under an equal part of it |

All now use the first, in `core/admit`. It is the only one that needs no constant, and the second had a hole: eight greedy
stations could fill the room, and shut out a ninth that asked for one place. Under the first, n of them leave 1/(n+1).
It differs from the second in that two greedy stations now get two thirds between them, where they got a half.
For the node's limit a station's reports are multiplied by the number of stations. Equal stations then settle at
the limit, as before. Without that weight they would settle at twice the limit, and wait twice as long.

Four limits stay apart, since they divide nothing among stations. A station's rate is its own bucket. A handshake is paced before
anyone knows whose it is. A leader's oldest entry and the free disk refuse everyone. The quota on consumers' names is part of the
replicated state, where a new rule would need a new level.
