# A rebuild over thin links makes verdicts late

**Found** by a model that tested release 0.5, and saw 10.8 s once at 8 Mbit/s. Nothing else is left of that run. It is traced, and still open.

**How it shows.** Three real nodes had 300,000 meters, and one was killed and wiped. `tc` gave 8 Mbit/s to each link, to each node, or to all together. Three of 13 runs had late verdicts, and none lost or repeated anything. The machine was busy.

| 8 Mbit/s for | packets a second | slowest verdict of each run, s |
|---|---|---|
| Each link | 1,000 | 5.4 |
| Each node | 500 | 5.4, 6.2, 6.5 |
| Each node | 1,000 | 8.2, 9.2, **13.2** |
| All together | 150 | 5.7, 5.8, 7.1, **11.8** |
| All together | 500 | 6.9, **15.6** |

The runs in a row differ in seed, queue, packet size or TCP's congestion control. In the last run the load filled the link even before the kill.

**Cause.** The sockets' queues showed these steps, and the simulation repeats them now that its links can be thin.

1. Each sound node sends two snapshots, on connections of their own. TCP gives them a like share with the one connection between the sound nodes, which every commit needs.
2. That connection falls behind, commits take over 1 s, and reports are refused.
3. Stations offer them again. A node counts the reports that it still waits for, but not the bytes that wait on a link, and it gives a request up after 2 s while that stays queued. The [detour](thin-link-collapse.md) is no help, since all the node's links are full.
4. Entries and their answers wait behind those requests. Up to 3 MB stood in that socket, or about 4 s. A copy is held for 4 s first, and such a queue can also set off an election.

In the simulation, at 2 Mbit/s and 300 transmissions a second, 8 of 9 runs with a wiped node had late verdicts, of up to 20.9 s. With its disk kept, none of 6 had, and the slowest took 6.7 s.
The sound nodes were sent 15 to 22 MB of reports in 56 s, against 2.2 to 2.6 MB. With no failure but three times the load, one run of four was late too.

**No rebuild is needed.** A model that checked 0.7 traced the late verdicts of `TestVerdictsOutlastARestartOverThinLinks`, where the node keeps its disk. They came in 3 of 23 seeds, and in 2 of 30 with the restart left out.
In seed 4, replication rose from about 330 to 800 KB in 2 s, when the three links together carry 1,500 KB. Reports passed between nodes then rose from 65 KB to 500 to 1,250 KB, and stayed there, with 1 to 2 MB queued at two nodes. Those are steps 2 to 4. What caused that first burst was not traced.

**Tried.** Neither change mends it, so neither was kept. Each would also act on nodes that are only short of CPU, and that cost was not measured.

| option | simulated runs with late verdicts | real ones |
|---|---|---|
| No change | 4 of 4 | 1 of 4 |
| Hold requests back while a link's round trip is over 1 s. In the real runs, only reports were held | 1 of 4 | 2 of 4, with up to 12.9 s |
| The same from 0.5 s, which sound links of 400 ms could reach | 0 of 4, but up to 9.5 s | Not run |
| Pause snapshots while any round trip is over 300 ms | 4 of 4 | Not run |
| The same from 150 ms, with sockets of 64 KB | 2 of 4 | Not run |
| That, and holding requests back from 1 s | 4 of 4 | Not run |

A round trip tells of a burst only once it is queued. A fix probably needs three things: a window in bytes for each link's requests, commits that overtake those, and snapshots that take only what is left. That is not built.

**Tests.** `TestVerdictsOutlastARebuildOverThinLinks` is expected to fail. So is `TestVerdictsOutlastARestartOverBusyThinLinks`, which has 450 transmissions a second and showed the bug in 5 of 8 seeds.
`TestVerdictsOutlastARestartOverThinLinks` has 300, and passes in about nine seeds of ten.
