# A shared agent that was restarted in an outage gave up spooled reports

**Found by** a model that tested the agents on db888d70.

**How it showed.** Two of 20 gateways heard a quarter of the traffic each. With 4.9 of 16 MiB in use, a restart cost about 760 clean frames that were on the disk.

**Cause.** Half of the room was divided by each gateway's traffic, which only memory held. After a start all had equal shares, so a busy spool was over its limit, and its next report thinned it.

**Fix.** A spool's limit is what it holds, or its equal part if that is more, and a part of what nobody holds. The traffic only divides that last part, and a spool's size stands in for it after a start.
The limits add up to the room, and no spool is full while any of the common half is free. A spool has no share until its size is known, and the network server's spools are divided apart from the others.

**Also considered.** Storing the rates needs a file, fails after a kill, and would still thin a gateway that has turned busy while room is free.

**Cost.** The common half went to whoever needed it first, which [let a flood take a busy gateway's room](flood-takes-busy-gateways-room.md). That now holds only after a start. A spool that is full at a start may grow by about 2 s of reports.

**Tests.** `TestNoSpoolIsFullWhileTheSharedRoomIsNot` and `TestASpoolHasNoShareUntilItsSizeIsKnown` in `internal/station`.
