# Long round trips, and nodes that are late

## Round trips of 200 to 400 ms

With such links between all nodes and one paused for 6 s, a shard's verdicts took 15 s and acknowledgements 51 s.
`TestLongRoundTrips` showed the same at 8,500 reports a second: 15.0 s, with a backlog that never cleared. There were five causes.

| cause | how it showed | change |
|---|---|---|
| Voters campaign 100 ms apart, which is less than a round trip, so they split the vote again and again | In the simulation the first seeds took up to 9.6 s. With the change, 900 runs took at most 7.9 s | Two that grant each other a pre-vote know it. A fixed one gives way, once a term |
| Admission allowed 0.5 s of work in flight, and an acknowledgement takes two round trips | The limit fed on its own refusals | It grows with the least round trip of the last second. A queue on the link does not raise that, but [a lack of CPU did](level-past-the-limit.md) |
| A node that came back never counted as alive | Its pings were behind megabytes of entries on a new connection, which was dropped every 2 s for lack of them | Any bytes repeat the last ping |
| A new leader handed over by preference 1 s later | Two elections in a row: 8.7 s on separate machines | While commits are slow it first leads for 6 s |
| The one link that was left stalled for 1.7 s, when the third node returned | Both ends retransmitted megabytes, probably because the catch-up overflowed the emulated link. The leader stepped down: 9.7 s | A leader whose commits were slow already waits 2 s |

On separate machines at 17,000 reports a second, the three pauses since the fourth change gave 6.4, 9.7 and, after the fifth, 8.2 s.

I expected to scale every election timer with the measured round trip. Giving way needs no measurement, and works in the first
election after the network turns slow. A handover is allowed what a commit takes; in 300 ms it could never finish.

Acknowledgements are still slow for a while after such a node's return: the longest took 16 to 43 s. Its links need some 15 s to carry the
backlog, and the handovers back to it outlast the 2 s for which a report is tried.

## Elections under overload

An overloaded cluster had up to 29 elections in 25 s, even after turns were bounded ([scaling-out.md](scaling-out.md)). A group
timed its leader alone, so one late turn or one long wait for a core was a failure.

| option | outcome |
|---|---|
| A longer timeout | Every failover pays for it |
| Heartbeats from a thread of their own | They would hide a group that is blocked for good, and do not help a process that is starved as a whole |
| A group's timeout counts only if the whole node is silent, for 2.5 times its longest recent gap; otherwise it waits 2 s (chosen) | A quiet cluster fails over as before. A starved one takes up to 2 s |

`TestStarvedNodeKeepsItsGroups` runs a node in bursts, with gaps that grow to 1 s. On the last release its groups went from term 3 to
as high as 13, and now none changes. A first gap of over 0.6 s, with no warning, still looks like a pause, and must.

Followers' greetings, once a second, at first counted as gaps. A follower that came to lead and then died was given 2 s, and the slow-disk
simulation's worst verdict rose from 8.0 to 9.7 s. They no longer count, and it is 7.7 s.

That mended one case of a wider fault. Two nodes of which neither leads the other exchange nothing but a vote now and then, and that silence also counted as a gap.
It showed once nodes took [a second longer to be ready](slack.md#ready-before-its-mark-could-hold): the first one ready led every group meanwhile. `TestFailover` then took 1.7 and 2.0 s
instead of 0.8, the second time in its first outage, within the 10 s for which a gap is remembered. I first suspected the stations' move, as the door had shut. Printing the gaps showed 0.8 and 0.9 s
at the start of 2 clusters in 8. A gap now counts only the ticks in which one of the two led the other. Those two then counted as 50 ms, and all 24 failovers took at most 1.04 s.

The changed timing hid a planted bug, a mark that is never renewed, from its 300 seeds. Random faults had shown it in only 3 runs of 1,500, and now in 2. So 300 further runs
have the overlap that it needs among their faults, and about 1 in 30 of those shows it.

On separate machines, 24 nodes of 2 cores were overloaded twice for 25 s, from 8 load machines, with 12M meters a run.

| offered, accepted a second | elections | slowest verdict | load machines late, p99 |
|---|---|---|---|
| 2.66M, 1.27M | not counted | **10.04 s**: 8 verdicts were late | 1.8 to 5.0 s |
| 1.72M, 1.10M | 0 | 8.6 s | 0.2 to 1.3 s |

With no election, something else takes those verdicts from 4 s to 8.6. The load machines' own lateness and `--split-feeds` are part of it. The rest was [the verdicts' streams](slack.md#overload).

## One pause that took 1.96 s

It ran on a shared disk. A failover has about five syncs in a row, and in the simulation syncs of 80 and 200 ms make it 1.0 and 1.6 s at the
median, and at worst 1.1 and 1.8 s, with no split vote. That fits, but does not prove it. Nothing was changed for it.
