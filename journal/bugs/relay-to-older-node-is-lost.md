# Copies that were relayed to a node of 0.6 were lost

**Found** by a model, as a tester of the fix for [cut-link-loses-live-repairs](cut-link-loses-live-repairs.md), which caused it. No release has it.

**How it showed.** During an upgrade, the link to the one node of three that still ran 0.6 was cut. Of 800 frames with a damaged address, 543 gave readings. With 0.6 on all three, 607 did.

**Cause.** The upgraded end chose the other end as a gatherer, and relayed to it a message that 0.6 ignores.

**Fix.** A node relays nothing to a peer that runs 0.6. It learns that [from the node in between](end-upgraded-during-cut-spoils-pass.md).

**Test.** `server/routing`: `TestNothingIsRelayedToAnOlderNode`.
