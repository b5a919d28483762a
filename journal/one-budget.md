# One budget for work that can wait

**Problem.** Each kind of background work had its own rest or rate, and each was wrong in one direction. Second passes rested ten times as long as they worked, the index refilled at a million traces a second on any machine, and old history came for a quarter of the time.
Consumers that were behind had no limit for most of their reading. Backlog has [its own entry](live-reports-first.md).

All runs here were made on four shared cores of a machine whose load was 50 to 100, and are single unless they say otherwise.

## The design

`admit.Spare` was one line of tickets, in which a fit of a second held up every reader. It now has an account for each kind, and the kinds that are in debt divide the income by weight. Package `sparetime` gives out turns, at most one for each core and kind, and each yields after a millisecond.

| option | why not |
|---|---|
| A strict order | The last kinds starve behind a consumer that is a day behind |
| Threads at the system's idle priority | Go does not let a goroutine keep a thread's priority cheaply, and one that holds a lock would stall live work. Not built |
| The cores' use as the signal | A node at half of its capacity uses most of them |
| An account for backlog | Its work is mixed with live work in every entry, so it cannot be timed. The budget shrinks for it instead |

The signal is the longest of live work's waits: for a core, for the search, in the reports' queue, and for the disk and links beyond their best of the last 20 s. Without that last part, a disk that is slow by nature would leave 5% for good.

Four spacings stay, since they are no paces. The scrub reads a fixed amount a second, or it would read for ever. A failed remake of a feed waits three times as long as it took. Rounds of second passes that keep failing slow to a tenth of the time: I first capped that pause at 8 s, and a review saw that an absent replica would then have one page searched all day. And where keys come all day, their passes are gathered so that they take a tenth of the time, after a first half minute that is free.
Packing as a feed is written still follows the cores' use, because putting it off costs a second write. Only the catching up draws on the budget.

## Second passes

**The limit.** A pass must unpack each verdict once, at up to 0.4 µs, and search each unexplained report once. A round measured 0.1 to 0.2 ms for that. For 36M reports of which 1% are unexplained, that is 14 and 70 core-seconds, or a second on 96 cores. One hold of 4 s must follow, and the last copies' own hold comes first. So the limit is about 10 s from the last report, nearly all of it waiting.

| what took the time | now |
|---|---|
| Each round unpacked the feeds of all shards three times, on every node | A replica keeps the unexplained verdicts of each chunk that it has read, for two minutes |
| Shards were asked one at a time, by a scan that slept for half of its time | Several at once, with no sleep |
| The search got 640 reports a second for two cores | The node that searches sets the pace, from what the last few thousand cost |
| Each round waited 4 s for its searches, up to 5 s for more passes, and then rested | Three rounds may be open, and the next reads on from memory |
| Sweeps' lists of addresses took up to a second for each shard | A list that the shards would drop for its length is not sent |

| owed after the load, until none was | before | now |
|---|---|---|
| 3 nodes of one core: 500,000 meters imported, then 20 s of a regional storm | 87 s | None was owed |
| 8 nodes on four cores, overloaded by a storm with 10% noise | Not run | 2.3 s |
| 12 nodes on four cores, a storm with 10% noise | Not run | None was owed |
| 3 nodes of 4 cores, after a backlog of 9.9M reports; three runs each, on an idle machine | 12 to 20 were still owed after 15 s, in 0.7 | 6.1 to 7.1 s |

These changes were measured only together. In the first row much of the gain is that the import's passes now ran during the storm, which had cores to spare.

I first meant to pace the search by its queue. But a report's long searches begin only after 400 ms, so a node would have taken seconds of work before its queue showed any. Hence the booking beforehand.
Without the wait for more passes, a new leader began a sweep at once, in the middle of a failover, and a test caught that. A leader now waits one hold.

## Consumers that are behind

The first guess was that shared blocks would mend this, since unpacking had been 61% of a node. With them, 200 slow consumers still caused refusals. Only those over 32,768 records behind drew on the budget, and in a short feed that is hardly anybody.
A stream now also counts as behind once it has not been near the end for 10 s. After that change the readers nearly stopped, and the nodes were still full: the timers and heartbeats of 2,400 waiting streams took 37% of them. A stream's heartbeats now fall together, with one timer each.

| three nodes of 0.45 cores | reports a second | refused | receipts' p99 in the worst 3 s | readings read a second |
|---|---|---|---|---|
| 200 slow consumers, with shared blocks | 24,000 | 3,100 | 3.5 s | 145,000 to 360,000 |
| And with all that are behind on the budget | 24,000 | 1,001 | 1.5 s | Under 55,000 |
| And with heartbeats together | 20,000 | None | 1.3 s | Up to 270,000 |
| The same on the final code, at a machine load of over 100 | 20,000 | 1,515 | 1.7 s | 66,000 to 280,000 |
| 8 at full speed, with shared blocks | 24,000 | 2,987 | 2.2 s | 420,000 to 1.0M |
| And with both | 20,000 | None | 0.76 s | 280,000 to 820,000 |

The later rows had less load, so they do not show the last change's gain by itself. **That 200 slow consumers cause no refusal is not shown.** These nodes are small and the load generator shared their machine, so it needs a run on idle cores.

A pack is shared from its second reader on, and is known by its header's checksums. So nothing needs to be told when one is mended or redacted, and a lone reader makes no garbage.

## The index of senders

Each core now asks the next replica for 1,024 traces, with no rest. That showed a second fault: after a start, the first refill went into an index that was sized for nobody, since the senders were counted only after the fit, and so it was done twice.

| one node of three is restarted on four cores, with 3M meters | the refill, s | from the start of the process, s |
|---|---|---|
| 0.7 | 8.8, 8.8 | 12.3, 11.3 |
| On all cores | 1.6 | 4.4 |
| And counted first | 1.2, 0.6 | 3.9, 3.3 |

The first 2.7 s are the start and the first fit, which do not grow with the fleet as the refill does.

## The guard on memory

The guard keeps a sixteenth of the memory for a storm, and then counted the storm again in what a node uses. It allowed a rebuild just before a storm that it refused during one, though both end in the same state.
It now leaves out what has been added while the sessions stayed the same, up to that sixteenth. A larger surge still puts the rebuild off. This is tested with the figures of the run on twelve machines, and was not run at that size again.

## Consumers that are behind, again

**Heartbeats.** With 200 slow consumers, reading took 3% of the nodes, and the heartbeats of their 2,400 waiting streams most of another 18%. The Go client judges a node by its connection, and the API allows a stream 2 s of silence.
So once over 16 connections wait, one stream of each keeps the beat, and the others send once a second. To thin them all would have the client ask for the topology after each 300 ms of silence, which costs more.

These are three nodes of 0.6 cores, which take 128,000 reports a second in an overload. Each row is one run of 30 s, with a clean audit.

| consumers | reports a second | refused | receipts' p99 in the worst 3 s |
|---|---|---|---|
| 200 slow ones, before | 77,000 | 78,494 | 8.1 s |
| 200 slow ones, now | 77,000 | None, in two runs | 1.2 s in the first |
| The same, with a node killed | 50,000 | None | 1.1 s |
| 8 at full speed | 77,000 | None | 0.76 s |

The last row is the study's `readers-first.sh` on smaller nodes, and meets its bounds. The script itself needs seven cores. On five it refused nothing, but failed: its readers starved the load generator, which fell 8 s behind while the nodes were calm.

**A stream that came back far behind could stay so,** if spare time was less than its feed's growth takes to read. To exempt any stream that gains ground would let 200 of them cost as much as 200 live ones.
So the streams that are behind in a feed share twice its growth, and the nearest to the end goes first. That has a test, and was part of all the runs above.
