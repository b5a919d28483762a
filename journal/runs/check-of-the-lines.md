# A check of the forwarder's lines

A model that wrote none of them checked d222fb05, 719e1493, 1d1f8660 and 08d172ec, which make each reading wait for its meter's last on the way to a network server.
[The probes](check-of-the-lines.patch) run three real nodes and real forwarders on two cores, against a mock that drops a frame behind its meter's latest. A reading is **lost** if the mock dropped it and it is not in doubt. Each figure is one run.

## Finds

| trigger | lost before | without the trigger | lost now |
|---|---|---|---|
| The server is down until a shard has 4,096 readings in hand, and meters repeat a frame as it returns | 200 of 200, twice | 0 | 0, twice |
| One gateway of 20 is ignored, though another heard each reading | 273 and 290 of 6,000 | 0 | 0, twice |
| One gateway is ignored, and later answered (`ignored-reading-is-overtaken`) | 1,065 of 24,000 | 0 | 0, twice. The 1,139 and 1,078 that were dropped are in doubt |
| A frozen forwarder wakes after a standby has taken over | 887, 0, 116, 1,184, 704, 0, 320 and 1,054 | 0 after a kill | 0 in six runs |
| An agent passes a frame with MAC commands while the forwarder is down | 300 of 300, twice | 0 | **100**, and 200 are in doubt |

**Retries.** A shard counted as caught up by its last batch, and no batch comes while the window is full or a round is ending. Its backlog is now unknown then.

**Copies.** A reading left its line as the search for its copies began. It now stays until the search ends, and the same gateways' readings behind it are searched with it.
Aged readings of a line are also read again together. Without that, one meter at 1,000 readings a second never caught up.

**Ignored gateways.** A reading that has left its line stays in doubt if a later one was answered first. Sending it in the next reading's gateway's name would deliver it, but invents a reception.

**Takeovers.** A replaced holder settled all that it confirmed. This forwarder now asks it not to.
By reading, two narrow ways remain: readings that were set aside earlier, and a holder that had resumed a stream with doubts listed, can be settled before it hears of the takeover. Closing them needs the holder's number in `Settle`.

**Agents.** Readings that are waiting when the forwarder reads the agent's frame now stay in doubt. It cannot know of one that lies further on in the feed, which is the usual case in a large fleet's backlog. That is `overtaken-reading-is-confirmed`.
A whole mend needs a pass over the backlog before anything is sent, or a call that lists a confirmed reading as in doubt. Neither was built, and neither would get the reading to the server.

## Live frames

A round's end waited for every line, and no shard is read meanwhile. One meter had 288 readings queued, at a round trip of 40 ms, beside 200 live readings a second. A cell has the longest wait of a live one.

| | 3f3d1d7e | 08d172ec | with lines set aside at a round's end |
|---|---|---|---|
| No gateway is ignored | 152 and 135 ms | 73 and 67 ms | 59, 346 and 78 ms |
| One reading's gateway is | 274 and 220 ms | 9.6 s, twice | 186, 230 and 171 ms |

A shard that is behind keeps its lines, or the forwarder would read faster than the server takes. So a deep line there still delays the others.

## What held

No reading was lost with 10% or 25% of datagrams lost, eight short outages, SIGTERM and SIGKILL, a second forwarder, or two shares over a split with a node killed.
An erased meter's line stopped 3.7 s after the erasure, within the 5 s for which a reading is trusted. The bounds on memory were only read.
A real server acknowledges before it handles a frame, and might swap two that come milliseconds apart. No mock shows that.

## The eight changed tests are as strict

Each bug was planted before and after those commits, with the same result.

| test | caught |
|---|---|
| `TestASlowServerGetsEachReadingOnce` | A fixed patience |
| `TestAReadingThatIsErasedWhileItWaitsIsNotSent` | Erasures are passed over. A lost reading hides its neighbours' |
| `TestReadingsWaitInOrderWhileTheirShardCannotBeAskedAboutErasures` | Copies are not recalled. Unchecked readings go |
| `TestFramesOutwaitAServerThatIsDown` | A late gateway sends on |
| `TestOnlyIgnoredGatewaysWait` | No gateway counts as ignored. Ignored ones keep the window. Neither version caught a queue that is not told |
| `TestOneGatewaysBacklogGoesInOrderAndPaced` | No pace. A reversed queue |
| `TestAReadingThatTheServerCannotParseIsLeftInDoubtAlone` | Datagrams are never split |
| `TestWhatWaitsBehindFramesThatTheServerCannotParseIsSetAside` | The queue is not set aside |

## Tests that this check changed

`TestOneIgnoredGatewayHoldsUpNoOther` required overtaken readings to leave the list, which was the bug. It now requires just those to stay, and a quiet meter's to leave. Nobody else has checked that change or these mends.

That test had also failed in CI since d222fb05. Its one meter sends 1,000 readings a second, and a line carried about 600, since two in a row by one gateway were kept 2 ms apart. The likely end was that more spans were in doubt than a shard keeps apart.
A gateway may now send five datagrams in any 10 ms, which is the same rate. The test then took 23 s in three runs, against 36 to 46 s.
