# A frame from before an erasure was delivered if it arrived afterwards

**Cause.** An erasure went by places in the feeds, so it covered only what the shard had already taken in.

**Fix.** A mark stays at each of the meter's addresses, with the key's print and the erasure's time. Every shard also archives that time under a hash of the EUI, for keys that it learns only later.
A covered frame gives no reading, and its verdict is stored without the frame and never served.

**Two clocks.** Times of day alone were the first design. But a node whose clock was a year ahead at the erasure would then withhold a year of a returning meter's readings, and the simulation has such nodes.
The shard's clock alone stands still in an outage, so a backlog from that outage would seem older than it is. A report is therefore withheld only if both say so. The leader flags it by its wait, in the top bit of its time, since the flags' byte was full.
If the clocks disagree the other way, a frame from just before the erasure gets through.

**A time that is only a guess** counts as before the erasure, unless the meter has delivered a lower counter since.

**Tests.** `shard/erasedlate_test.go`, and `commands.TestAFrameFromBeforeAnErasureIsNotDeliveredAfterIt`. The simulation now excuses a frame of an erased meter whose batch's wait reaches back to within 8 s of an erasure.
