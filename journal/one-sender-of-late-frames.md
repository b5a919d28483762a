# One sender owns every late frame

## The problem

A tester, which was a model, kept a network server deaf for 15 s. The server ended without over 180 of 200 unmodified meters' readings, and the forwarder had confirmed them all. It took a good radio CRC for proof that the agent had passed the frame on.

The agent did spool such frames. But it relayed each meter's next frame at once, and a server drops whatever is behind a meter's counter. That was read in ChirpStack `01246dd1` (`get_for_phypayload_and_incr_f_cnt_up`) and The Things Stack `24f72ab29` (`grpc_gsns.go`).
So two senders raced, neither knew what the other had sent, and six known issues came from that or from the forwarder's attempts to cope.

## The design

**Evidence.** The agent holds the report of a frame with a good CRC until the server has answered, or for 1 s, and marks it `ANSWERED` or `OWED`. The mark lies among the radio details, which every level stores whole, so it needs no level.
For an agent of 0.7, the forwarder vouches for a fresh frame if the server has answered its probes ever since. That is weaker: it misses a break under a second, or one between that agent and the server alone.

**Order.** A forwarder tells the nodes whether it is behind, and they tell the stations in their receipts. An agent remembers the addresses whose frames the server missed. While the forwarder is behind, it leaves those addresses' next frames to the forwarder, which sends each meter's frames in order.

**Devices that the cluster does not know** are withheld too, since an agent cannot tell them apart. The forwarder sends their owed frames from the verdict feed, ahead of its queues, for 10 s. A frame that no forwarder will get waits in the agent's memory.

**A kill or a stop.** A shard keeps one more number for each consumer: how far its holders have tried the readings in doubt. The next forwarder sends the rest. So a stop no longer waits for a long queue.

**Many doubts.** A joined span keeps its parts as pairs of varints, and a client asks for them in pages.

## What it gains

`BenchmarkOutage` in `internal/forward` runs real processes in real time: three nodes, three agents, a forwarder, and a stand-in that drops overtaken frames. There are 45 readings a second. Each meter has a gateway that always hears it, and the other two hear three frames in five.
The nodes are this release's in both columns. Each row is one run of each, side by side on three busy cores. It lasts until every meter has sent once more.

| outage | meters send every | readings in the outage | the server lacks, with 0.7 | now | in doubt now |
|---|---|---|---|---|---|
| 1 s | 1 min | 45 | 0 | 0 | 0 |
| 15 s | 1 min | 675 | 0 | 0 | 345 |
| 2 min | 1 min | 5,400 | 5,400 | 187 | 6,394 |
| 3 min | 3 min | 8,100 | 8,100 | 7 | 9,008 |
| 15 min | 15 min | 40,500 | 40,515* | 43* | 46,345 |
| 1 hour | 15 min | 162,000 | 162,015* | 2,340* | 198,627 |
| 5 s, with the nodes frozen too | 1 min | 225 | 0 | 0 | 0 |
| 2 min, with the nodes frozen too | 1 min | 5,400 | 5,400 | 828 | 5,702 |

With 0.7 nothing was in doubt in any run. Now all that the server lacks is in doubt, but for the mistake below.

\* In these runs the stand-in took two meters at one address for one, and the fleet has 15 such pairs. That drops 15 frames in each round, which is 30 and 75 in all. Now 15 and 5 of the lacking were not in doubt, which fits those pairs' last frames, but neither run was repeated. It looked like a bug of the product until both releases showed the same 15.
In the hour's run, 0.7's agents were stopped once every meter had sent again, since the server could use no more of their spools.

0.7 loses everything once an outage lasts as long as the meters' interval. Its spool goes oldest first at 30 frames a second, and the live frames come in the same order at 33. These meters send like clockwork, which is the worst case for it and a good one for the forwarder. What is still lost is overtaken, presumably through a gateway that did not hear the meter during the outage. That was not traced.

The last row stands for gateways that lose their uplinks. A live frame then reaches the cluster before its meter's backlog does, and the forwarder cannot know that more is coming.
The stand-in also counts what The Things Stack's 32 workers for a gateway would drop. That was one frame in two of the short runs and none in the others. The starred rows include it.

## What else was considered

None of these was built.

| option | why not |
|---|---|
| Only the evidence, with the second spool kept | It lists the loss and does not prevent it. The tester's script then left the server without 95 of 200, and without none now. That much was run. |
| The agent sends a meter's missed frames ahead of its live one | Three gateways each have a different part of them, and would race. |
| Agents withhold all frames while the forwarder is behind | After a short outage most meters have missed nothing, and would lose their downlinks for no gain. |
| Agents withhold without word from the forwarder | With no forwarder, or one of 0.7, live frames would go nowhere. |
| The report is spooled at once, and marked afterwards | The spool would have the unmarked one, so every outage of the cluster would send all its readings twice. |
| A bitmap of doubts | At 30,000 readings a second it grows by 324 MB a day whatever is in doubt. One ignored gateway's parts take about 4 MB. |
| The next forwarder sends all that is in doubt | After a long outage that is millions of readings, at every start. |

## What it costs

- A meter that missed a frame gets no timely downlink while the forwarder catches up, and its withheld readings are late, and so in doubt.
- A clean `plain` reading reaches the cluster one round trip to the server later, and a kill of the agent loses the reports that wait for that.
- A device that the cluster does not know loses its spool while a forwarder runs.

## The frames that no forwarder gets

At first the agent kept only 1,024 of those, in memory, and we adapted one script of the earlier finds to start a forwarder. A run of all the scripts showed what that had cost against release 0.7, with the default settings and no forwarder.
A power cut lost every such frame (`spool-never-synced`). An outage of 72 s lost 6,174, while `status` promised 360 s (`hours-ignore-servers-spool`).

So those frames have a spool again, and only those. It differs from the old one in three ways:

- It has no room set aside. It borrows up to a quarter of what the cluster's reports leave free, so a gateway with a forwarder keeps all its hours.
- A frame is tried from memory at once, and written only if it is unanswered at the next tick. A lost datagram seldom touches the flash, and a disk that hangs stops no retry.
- The hours in `status` count only the frames that no forwarder would have sent.

A meter's live frame can still overtake its spooled one there. The agent could hold it back, but its gateways each have a part of the meter's frames, and would race. That is what the forwarder is for.

## A wrong turn

The first resender kept its frames in the pusher, and called them not ready while the server was silent. The pusher asks such frames forty times a second, and each gateway of a shared agent lost its turn whenever its last answer was 2 s old.
With 500 gateways it had sent 2,234 frames a minute after the server's return, and over 18,000 once the frames waited outside the pusher. The machine was busier in the first run.
