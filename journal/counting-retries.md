# Counting retries

## The problem

The customer wants its batteries to last, and `report` could not say whether a rescue had spared a transmission. That needs to know whether the meter sent again.

## Telling a repeat from a late copy

A retry comes 3 to 5 s after the first transmission, with the same bytes. The simulator's backhauls hold a copy up for as much as 3 s, and a report's time is that of its arrival.

| sign | finding |
|---|---|
| Time alone | It cannot tell, as those ranges meet |
| Another channel | A meter hops, but meets the same one in 1 of 3 to 8 retries. And a gateway can report a ghost on the next channel |
| The same station with another `tmst` | Sure, but a retry may be heard only by others |
| At least 1.5 s later, with either of those, and no known reception | Chosen first. It [missed one retry in eleven](#the-retries-that-were-missing) |
| At least 0.25 s later, with either of those, and taken back if it proves to be a ghost | Chosen |

A shard keeps the latest transmission's first four receptions, so a watch is one cache line. It first had two Bloom filters of 64 bits, which [counted retries that never were](runs/check-of-http-evidence-and-retries.md).

## Where it is counted

The leader could count in its memory, and log sums. That needs a new kind of entry, and forgets at each election. A reader of the feeds would need a store of its own.
So each replica counts as it applies, in a ring of 1 MB for each shard, which only confirmed readings enter.

The ring first had a table's usual index, and took 2.3% of a storm's CPU in a profile at a million meters, since each removal and each look-up read cold rows. It now has chains of its own.

A saving is counted after 10 s, and not at once with a later correction, so that it never exceeds the rescues. A split drops the ring, and so claims nothing for its last 10 s.
Late answers could have stayed in the nodes' memory, like a station's other counts. But then they would have no day or type, and would not outlast a restart.

## The retries that were missing

`report` counted 9 to 14% fewer retries than the benchmark's meters sent. I listed each retried reading's verdicts beside the truth, at 5,000 readings a second, and played the rule over them.

| of 347 retries | why it was not counted |
|---|---|
| 22 | It arrived within 1.5 s, though one station had heard both transmissions |
| 9 | It arrived within 1.5 s, on another channel and at other stations |
| 12 | It kept the channel, and only other stations heard it |
| 1 | Its only copy had a damaged address, and was judged in another shard |

None went unheard or came after the run's end. The 1.5 s had supposed that lags and retries are independent. But a meter mostly retries because its only copy lagged by 2 or 3 s, so the retry arrives just behind it.

A station's own counter now decides, whenever it has heard both. A new channel counts after 0.25 s, which would let more ghosts pass. So the count is taken back when the ghost's station reports the same reception on the former channel, and channels then prove nothing for that reading.
Frequencies are rounded to 100 kHz. To keep the latest station in the fourth place would have caught a fifth station's ghost too, but changed the bytes of a frozen log. Such a station must instead be 3 s later.

The third row cannot be told from a lagging copy without comparing two stations' counters, for which each shard would need every station's offset. It is 1 to 4% of the retries, and the benchmark prints it as `ambiguous`.

Late answers were 0.7% short because the run ended before some gateways' next report. Each now hears one more frame at the end. [Three new seeds](runs/answers-on-three-seeds.md#the-counts-against-the-truth) have the result.

Backhauls that lag for longer than the simulator's [added retries](bugs/lagging-station-adds-retries.md), which changed the rule once more.
