# The alert for expiring frames misses a few meters among strangers

**Who found it.** It was known from the journal (L20), at 94be405.

**How it shows.** Other networks' meters send under the fleet's prefix, and their frames expire each day. The frames of a few meters that were never registered expire with them, and no alert comes first.

**Why no fix exists.** Take two histories, in which a thousand strangers send each day and ten more meters go on the air under the same prefix. In the first, the ten are the fleet's, and nobody registered them. In the second, a neighbour has installed them.
Give them the same addresses, keys and readings in both. The cluster then gets the same reports and the same calls, so it gives the same answer. But the first needs an alert, and the second must have none, since no import can end it.

To alert in both is no way out. [Late keys](../late-keys.md#the-alert) had that rule, and one neighbour kept it on for good, which hid everything.
A lower margin only moves the number that goes unseen. Frames at registered addresses are no sign either, since strangers share those in a full prefix.
Only the network server knows which devices are the fleet's, and `sync` follows it.

**What was tried.** Letting frames expire only for want of room would give a forgotten meter weeks. A trial that expired nothing under an eighth of the room failed eight tests. Three were of erasure: an erased meter's frames stayed on the disk past their four days, and so did its EUI.
Another was the manual's cure for two twins on the air, which waits for their frames to expire. Each would need its own removal by address, and no alert would come any sooner, so the trial was dropped.

**The test.** `kept.TestAFewMetersAmongStrangersAreNews`, which is expected to fail.

**What an operator can do.** `meters expiring` lists the addresses, so that someone who knows the fleet can tell. The state does not hold them, so each page reads the shard's feed once, and keeps only the lowest 50,000.
