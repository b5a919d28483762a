# A flood at one gateway took a busy gateway's room in a shared agent's spool

**Found** by a model, as a tester of the fix of [a restart in an outage](shared-restart-gives-up-reports.md). No release had it.

**How it showed.** One of 20 gateways had heard 90,000 frames. In an outage another was flooded with 36,000, and the first then lost 4,460 of its next 8,000, with 2.2 of 4 MiB in use. Release 0.6 lost none, nor did a run without the flood.

**Cause.** That fix gave the second half of the room to whoever filled it first. Release 0.6 promises that half by the last day's traffic, and the busy gateway was left with a fortieth of the room.

**Fix.** That half is set aside again by the traffic that this run has heard, as a part of all the traffic that is known, to which the spools' sizes testify too.
So after a start nothing of it is set aside, each spool keeps what it has and grows into what is free, and the parts return as the gateways are heard. The limits still add up to the room.

**Also considered.** Setting it aside by the sizes too would shrink a busy gateway's part at a restart, since quiet ones fill theirs with acknowledged reports.

**Cost.** As in release 0.6, a gateway that turns busy can be full while room is kept for the others. A flood just after a start can take that half, as it could then.

**Test.** `internal/station`: `TestAFloodLeavesEachGatewayThePartThatItsTrafficEarns`.
