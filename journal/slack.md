# Finding two seconds of slack in the deadline

## The problem

A slow disk, long round trips and overload each brought verdicts to within 2 s of the 10, or past them ([late-nodes.md](late-nodes.md), [slow-disks.md](slow-disks.md)).
Every fix so far had shortened the election. The consensus simulation had no consumer, and timed a verdict when the first replica applied it.
So the same faults became scenarios of the whole cluster, timed at a consumer (`go test ./internal/lab/simulation -run TestDeadline -v`).

## The causes

I expected the time to go on the takeover. Most of it went on the way from a replica to the consumer.

| cause | how it showed | change |
|---|---|---|
| Consumers stayed on a slow disk's node, and the Go client went back to it every 10 s. It may be 2 s behind and still count as current, and has 1 s of grace after that | 8.3 s in the simulation, of which 2.4 had passed before the second fault. On separate machines 8.7 s, with acknowledgements back at 135 ms | A node that has given up leading for its disk sends readers elsewhere, unless the leader is no better |
| A new leader proposed nothing until its next pulse | The slow disk had begun another sync by then, so giving up took two | It takes a turn at once |
| A new leader searched for another second, up to a hold of 6 s | Every ordinary failover gave 5.8 s | Up to 5.2 s. Only copies that had had their 3 s for siblings lose anything |
| On long round trips a leader that is cut off waits 2 s to step down, and kept its consumers meanwhile | 7.3 s, of which 2 came after the election | It stops counting as current after 0.8 s |
| A slow disk's feeds were held for 8 s after an election, to favour the log, though a group was blocked on them | 12.9 s, in one random run of 30,000 | Nothing is held while a group misses its turns |
| Under overload the verdicts' streams fell behind | Below | Larger batches |

| scenario, slowest verdict of a run | before (33 to 40 runs): median, worst | after the first three changes (150 new seeds) |
|---|---|---|
| A process restarts beside a paused node | 5.9, 7.1 s | 5.6, 7.1 s |
| A disk with syncs of up to 0.7 s becomes needed | 7.1, **8.8 s** | 6.4, 7.1 s |
| Round trips of 160 to 450 ms, and a node away | 6.2, 7.4 s | 5.8, 7.7 s |
| All nodes short of CPU | 5.8, 7.9 s | 5.7, 7.7 s |
| Rotten feeds, and another node away | 5.8, 6.5 s | 5.4, 6.3 s |

## Overload

The simulation has no bandwidth and no scheduler, so this took real nodes: six of one core each, with 36 shards, offered about 740,000 reports a second for 20 s.
The slowest verdict took 13.4 s with no election. By the leaders' own count no copy was held over 5.3 s, so I timed each pass of a feed's stream. One took 7.6 s for 38,500 verdicts.

gRPC takes 64 KB from a stream, or one larger message, and then makes it wait for the connection's writer. On a saturated node that is a round of Go's scheduler, about 0.1 s.
So a stream of 32 KB batches could not pass 0.7 MB a second, however much CPU it deserved. A stream whose send has waited now makes batches of 512 KB.

| | accepted a second | longest pass | verdict p99 | slowest verdict |
|---|---|---|---|---|
| Before | 220,000 to 320,000 | 7.6 s | 7.1 s | 13.4 s |
| After | 300,000 to 470,000 | 2.8 s | 4.2 s | 8.7 s |

That is one run each, and the second had a smaller fleet, so the rates say nothing. The second had two handovers, of under 0.2 s, on the one node that was still behind.

Both handovers had a cause that the simulation then showed, with all nodes short of CPU. A sync that waits for a core looks slow, so a leader whose feeds were behind
put off applying, and handed over at once. It now does so only after 2 s without progress, and refuses reports meanwhile. Nor does a sync count against the disk if it is under
four times the process's own lateness. With only the second change 3 runs in 58 had an election, and a verdict took 8.4 s. With both, one in 60 did, and the slowest verdict took 7.1 s.

## A leader that reboots at once

New seeds of the consensus simulation gave 8.6 and 9.4 s on long round trips, about one run in 400. The old leader came back in mid-election with the best log, and needed every vote.
A follower granted its pre-vote, won its own with the third node, and split the vote, five times running. Giving way had needed the rival's grant, which comes late or never.
A replica now also gives way, once a term, to one that has just started. Aimed at that moment, 39 runs took up to **12.6 s** before, and 600 took up to 7.9 s after.

## On separate machines

Three nodes of 4 cores in a storm of 5,000 packets a second, and 24 nodes for overload.

| fault | bc3c2d2 | 54dc181 |
|---|---|---|
| A process restarts while another node is away | 7.8 s | 7.0 s |
| A disk at 10 operations a second for 30 s, and then a power loss; four times | 6.9, 8.0, 6.9, **8.7 s** | 6.5, 6.7, 6.4, **8.5 s** |
| Round trips of up to 400 ms, and pauses | 7.2 s; acknowledgements 29 s | 6.7 s; 14.5 s |
| Overload, twice | | 6.9, 6.4 s. The second had 2 elections, and the first 262, while tables of traces were being made |
| Feed damage and a kill | 6.3 s | 7.1 s |

54dc181 also has streams that are far behind take turns, which may account for the overload as much as the batches do.

## A backlog on a long link

An independent run then broke the deadline: with 400 ms round trips and a pause of 6 s, 4,704 verdicts took up to 18.8 s. The sockets showed why. A pause that long ends the connection,
the new one starts slowly, and every group sent its missed entries at once. 3 to 4 MB then stood in the kernel's queue for 6 to 20 s, ahead of heartbeats and fresh reports.

| option | result |
|---|---|
| A smaller limit for each group | On paper. Sixteen groups at one message each are still 4 MB, and a slow disk needs the room |
| A second connection for backlog | Not built. Entries would overtake one another, and both would fill the same bottleneck |
| `TCP_NOTSENT_LOWAT`, and a limit on our own queue | Not built. It is not portable, and the simulation has no such socket |
| **A window for each link, measured by the probes' echoes** | Chosen, with no change on the wire. On a link slower than 100 ms, committed entries are dropped while more is on its way than gets through in 0.7 s. Raft sends them again |

My first window counted the bytes confirmed in the last 0.8 s. A burst is confirmed in one lump, so it earned a larger burst, and a model of a 1 MB/s link queued for 1.6 s. It now divides by the time that the bytes really took.

| side by side on separate machines, 200 and then 400 ms, with pauses | slowest verdict | longest acknowledgement |
|---|---|---|
| Without, three clusters | 7.9, about 7.8, **12.5 s** | 15 to 30 s |
| With, four clusters | 6.8 to 7.9 s | 10.5 to 14.3 s |

That is a small sample: two failures in four runs before, and none in four after.

That window also applied when a busy peer made a quick link look slow. `TestOverload` then kept 46% of its throughput in one run, and 64 and 75% in two more, against a least of 70%.
So a connection that has ever answered within 100 ms now has no window, which gave 71 to 83% in four runs; e9d5ab5, with no window at all, gave 79 and 95%. The long round trips were not run again.

## Handovers beside a catching-up node

`TestLongRoundTrips` later failed once, with another test on its four cores: one shard's verdicts took 10.2 s, for reports of 9 s after the paused node's return.
That run left no trace of its elections, so the cause is inferred. In traces of passing runs, every handover stopped its shard for 1.7 s. They came 4 to 11 s after the return, while
2 to 4 MB of backlog was on its way to the successor, and half of the shards went by way of the third node first. All that only shared out the work.

| option | result |
|---|---|
| Never rebalance on long round trips | Not built. After a rolling restart one node would lead nothing for good |
| Hand over only while the link is empty | Not built. Each group would see an empty link just before the others' backlog |
| **Wait until the fit nodes have been the same for 20 s, and then take turns over 20 s** | Chosen, above 100 ms. A node that must give up its groups still does so at once |

Six runs each way, on crowded cores, all passed: the slowest verdicts took 6.3 to 6.7 s before, and 6.1 to 7.4 s after, when the cores were busier. So the figures show no gain.
The trace that I read after the change had no handover during the catching up. With three clusters on each four cores, where the load cannot be carried at all, the test failed six times of six before the change.

## Ready before its mark could hold

Once nodes started faster (d02c919), `TestKillDuringARestart` failed one run in three. A node that had rebooted was killed just after it said that it was ready. Followers greet one another once a second,
so one still named the earlier boot, which disproved the new mark, and its groups waited. Printing each disproof showed that, after these tries:

| try | failures |
|---|---|
| Greet the unaware followers on becoming trusted | 1 of 3 |
| Count no untrusted replica as ready during a change of leader | 5 of 16. That could not happen anyway |
| Be ready only once the followers have answered, or after 2 s | 5 of 12. I had taken a core's clock to start at 0, so it never waited |
| The same, counted from the boot | 0 of 12, but a former leader was asked afresh after each election, so readiness flickered |
| **The same, and a peer that has heard of the boot is remembered** | 0 of 5. A rebooted node is ready up to a second later, which brought out [another fault](late-nodes.md#elections-under-overload) |

## A slow start after a power cut

An independent run had [verdicts of 10.4 s](runs/third-release-check.md#late-verdicts-after-two-power-cuts) after a power cut of all nodes, which took 7 s to be ready.
A new leader runs the shard's clock on from the arrival of its last entry, and counted that time in its group's ticks. A replica that is loading has no ticks. So copies from just before
the cut still owed most of their 4 s, however long the start had taken.

| option | result |
|---|---|
| Count the outage by the wall clock | Not built. No promise may rest on it |
| Give up every copy that is found at a start | Not built. After a quick restart it would have had under 4 s |
| Keep the highest estimate of the clock that any entry gave | Not built. It runs ahead once the shard has lost time, and gives up early |
| **If the log has not grown since the start, its last entry is older than the node's lock on it** | Chosen. It is a true lower bound, on the node's own clock |

`TestDeadlineWhenAllNodesAreSlowToStart` holds the nodes still for 6.5 s as they start. All 4 seeds had late verdicts before, and none of 60 after.
It was not the only cause: [a checkpoint did the same](starting-after-a-power-cut.md).

## What is left

- Greeting all followers changed the consensus simulation's timing, and one seed with syncs of 1 s then took **10.2 s**. The greeting is gone again. A slow disk now pauses for new leaders' proposals, and the worst of 4,900 runs since took 9.5 s.
- The slow disk's 8.5 s came at the failover itself. That still needs three of its syncs in a row, behind whatever it had queued.
  [A third set of four](runs/separate-machines.md) took at most 7.9 s, but nothing had been changed for it.
- One disk with syncs of a whole second took up to 9.96 s in the consensus simulation, and three at 0.5 s took 8.3 s (600 new seeds each).
- Acknowledgements are still slow after a node returns on long round trips. The simulation, which has no bandwidth, shows at most 4.1 s.

## Options not taken

| option | why not |
|---|---|
| Make the give-up part of a new leader's first entry | It saves one commit, but needs a new kind of entry whose time is relative to a log that is not applied yet. Taking a turn at once saved as much on a slow disk |
| Let each replica give up by its own clock, with no commit | Verdicts have offsets, and replicas would disagree on them |
| Hold for 3 s when there is trouble | 4 s is promised |
| Refuse reports when a stream is behind | A node cannot tell its own lateness from a slow consumer's, and one such consumer could stop the intake |
