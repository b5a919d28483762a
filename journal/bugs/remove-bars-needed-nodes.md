# `cluster remove` barred nodes that groups were waiting for

**Found** by a model that tested the operator's tools on 94be405.

**How it showed.** Two of five nodes were stopped and then removed. Both commands succeeded, and said to erase the disks. Shards that waited for those disks could then only accept a loss.

**Cause.** `remove` and `replace` barred a silent node without a look at its groups.

**Fix.** Both refuse while some group that the node may hold cannot commit. They look for 10 s, so that an election is not taken for a wait. A leader counts only if most of its voters answer, since one that has just lost them still calls itself the leader.

A first design refused for every group with no data in reach. That would have locked the operator in: such a group begins again only on three nodes that answer, and getting those takes a replacement.
So it does not count while fewer than three nodes answer, or while the metadata group has a single voter, which it has only after an accepted loss.

**The same through the API.** The check was at first only in the commands. `ChangeTopology` now makes it too, also for a node that still answers, and refuses with `UNAVAILABLE` so that clients wait out an election. It can take a second more. `TestNoCallBarsANodeThatAGroupNeeds` shows that.

**Test.** `TestANodeIsKeptWhileAGroupNeedsIt`.
