# The alert for expiring frames misses a few meters among strangers

**Who found it.** It was known from the journal (L20), at 94be405.

**How it shows.** Other networks' meters send under the fleet's prefix, and their frames expire each day. The frames of a few meters that were never registered expire with them, and no alert comes first.

**Why it is open.** A frame has an address and a counter, and the rest is under keys that the cluster lacks. So a stranger's new meter and one that was left out of the registry give the cluster the same bytes.
Any rule that warns of the second warns of the first. [Late keys](late-keys.md#the-alert) had such a rule, and one neighbour kept it on for good, which hid everything.
A lower margin only moves the number that goes unseen. Frames at registered addresses are no sign either, since strangers share those in a full prefix.
Only the network server knows which devices are the fleet's, and `sync` follows it.

**The test.** `kept.TestAFewMetersAmongStrangersAreNews`, which is expected to fail.
