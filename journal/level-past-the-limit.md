# Staying level past the limit

**Problem.** `TestOverload` puts three nodes on one processor and offers three times what they can take. It requires 70% of the best 2 s on the way up.
It kept 46 to 83%, and in one run fell from 55,042 reports a second to 26,637. The backlog then took minutes.

Figures are from that test, with `perf` on the nodes and their metrics read every 2 s. The machine's other cores were busy, and a fixed loop on the nodes'
processor varied by a third. So shares of a profile and the shape of a run say more than any one total. The runs in the tables are single.

## Where the processor went

I expected refusals, resends and timeouts. They were nothing: a node refused a sixth as much as it took, and all its reading of stations was 3% of it.

| | at the peak | in overload |
|---|---|---|
| Reports for each reading | 4.1 | 2.0 |
| Searches for each report | 0.07 | 0.35 |
| The search, with its tag checks | 11% | 28% |
| Reading stations and writing receipts, without gRPC | 12% | 7% |
| Handshakes, in the worst 2 s of a run | 9% | 6%, and 11% throughout in another run |

There were four causes.

1. **Each station chose for itself what to send.** The cluster got a random fifth of the copies, so a damaged one seldom had its clean sibling beside it. It was searched for, while the clean one sat in a queue.
2. **Reports and searches took the processor in turns,** with a period of 9 s. The search starved until it was 2 s late, then stopped yielding and took a second worker.
   Acknowledgements swung between 12,000 and 62,000 a second, and readings between 6,000 and 16,000. The test's peak was a moment when the search was starved, and so was never a capacity.
3. **The limit fed on itself.** It allows for eight times the least round trip, on the belief that a queue does not raise that. A queue for the processor does. The allowed wait rose from 0.5 to 1.7 s.
4. **Stations then left.** At such waits a node missed its beat. One run had 1,078 broken connections, each with a handshake and its reports sent again.

## What was tried, in order

| step | kept of the peak | what it showed |
|---|---|---|
| Before | 57% | |
| Stations choose by a lot that siblings share | 54% | Nothing, since the stations were reconnecting |
| Also a limit from the mean rate, in place of the recent best. Not kept | 85%, 68% | 3.0 reports a reading. Waits still reached 1.2 s, which led to the round trips |
| A queue of 0.3 s, and no second worker. Not kept | 70% | The shorter the queue, the more the search took: 14,000 reports a second at the end |
| The node's lateness taken off the round trip, and receipts 200 ms apart under strain | 76%; 52% with the mean rate | With nothing else in the way, the swing was plain |
| Also at most one search for five reports, while refusing | 70% | Level at 40,000, but the peak of 56,000 had starved the search |
| One for eight | 95% | Level, and more readings recovered than at the peak |
| **Also that much is owed to the search when the node is busy, and stations wait 2 s for an overloaded node** | 108%, 107% | No broken connection. The backlog took 43 s |

## The choices

**The lot** is a frame's middle byte. It is encrypted, so it favours no meter, and needs no clock and no change on the wire. A hash of the address and counter would be damaged more often, and their places differ by profile.
It does only part of the job, because stations' windows differ: 3.0 to 3.3 reports a reading, where 4.1 is whole. A threshold that nodes announce would do the rest. It was not built, since it needs a new field and a controller.
[search-in-overload.md](search-in-overload.md) had found on paper that thinning is no worse. That counted readings, and left out the searches that a queued sibling makes needless.

**The ration** counts searches against acknowledgements. A share of time was the rival, but a goroutine's own time cannot be measured: its clock runs on while it waits for a core.
A count also holds on any machine. Its cost is that a node which refuses because of its disk rations the search too, beside idle cores. Backlog that is refused does not bring it on, since backlog can wait and its repairs cannot.

**The round trip** could have come from the kernel, which a busy process does not delay. That is not portable, the simulation has no such socket, and a proxy would hide the real distance.

## The margin

The whole test, run after run, with the load generator and the nodes on six cores. All passed, so no term changed.

| commit | kept of the peak, % | the backlog took, s (180 allowed) |
|---|---|---|
| 7daf3aa | 109, 83 | 58, 72 |
| 675e555 | 112, 105, 111, 108, 116, 123, 122, 127 | 46 to 60 |
| e2443e7 | 113, 120, 169, 94, 134, 107, 111, 180 | 26 to 60 |

Peaks were 27,000 to 42,000 a second, where the quiet machine that failed had 55,000. A share far over 100 means that the ramp found too low a peak, so that run was offered less than three times the real limit. Why is not known; the machine's speed is part of it. One run still had 73 broken connections, and the slowest verdict took 7.1 s.

## With a predictable fleet

Nodes of one core, one of three killed, `lean`, water, 25% noise, 400,000 meters, 18 s. The limit is about 23,000 packets a second.

| | packets a second | acknowledged a second, least and most in 3 s | delivered a second | recovered in time | slowest verdict |
|---|---|---|---|---|---|
| All but the ration | 22,000 | no refusal | | 92.4% | 4.7 s |
| All | 22,000 | no refusal | | 92.3% | 4.7 s |
| 16b93f9 | 50,000 | 25,000 to 118,000 | 14,600 to 23,100 | 22.7% | 7.4 s |
| All but the ration | 50,000 | 62,000 to 158,000 | 20,600 to 29,900 | 37.2% | 6.0 s |
| All | 50,000 | 75,000 to 110,000 | 22,400 to 27,600 | 35.0% | 6.2 s |

So the ration levels the rate and gains no readings here; it may cost two points of recovery. The first of the overloaded rows also lacks other work of the same day.
The load generator was up to 0.7 s late in them. Single intervals are not within 10% of the best one.
