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
| At least 1.5 s later, with either of those, and no known reception | Chosen |

A shard keeps the latest transmission's first four receptions, so a watch is one cache line. It first had two Bloom filters of 64 bits, which [counted retries that never were](runs/check-of-http-evidence-and-retries.md).

## Where it is counted

The leader could count in its memory, and log sums. That needs a new kind of entry, and forgets at each election. A reader of the feeds would need a store of its own.
So each replica counts as it applies, in a ring of 1 MB for each shard, which only confirmed readings enter.

The ring first had a table's usual index, and took 2.3% of a storm's CPU in a profile at a million meters, since each removal and each look-up read cold rows. It now has chains of its own.

A saving is counted after 10 s, and not at once with a later correction, so that it never exceeds the rescues. A split drops the ring, and so claims nothing for its last 10 s.
Late answers could have stayed in the nodes' memory, like a station's other counts. But then they would have no day or type, and would not outlast a restart.
