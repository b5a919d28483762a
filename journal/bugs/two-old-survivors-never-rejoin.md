# Two survivors on disks from before an accepted loss never rejoined

**Found** by a model, as a tester who checked recorded histories. Both runs of five replicas that put back two survivors' disks ended in it.

**How it shows.** Three of five nodes are lost, the loss is accepted, and the three return empty. Later both survivors are put back to copies from before that command.
They hear only each other, for as long as they run. Each side's `status` calls the other's nodes down, and the cluster has no failure to spare. If any of the other three restarts, every shard waits.
With one copy put back, that node catches up. Stopping one of the two for 8 s ends it, and no message says so. Nothing was lost.

**The promise.** docs/replication.md: "a survivor on an old disk catches up", five replicas allow two bad disks, and the group serves if "three or more restart at once, and all five are then up".

**Cause.** By the logs and by reading. From a handshake the two learn the new history, whose recovery admits only the survivors. That the others were admitted since is in the topology, which they lack, so `undoubted` in internal/server/gate.go refuses all three.
`Layout.Seek` would fetch the topology, but only on a node that hears no peer at all (internal/server/node/node.go). By the same code, [old-disk-knows-no-peer](old-disk-knows-no-peer.md) remains for two nodes that return together.

**Fix.** A node asks for the topology every 3 s while it knows no leader of the metadata group, and not only while it hears nobody.

**Test.** `TestTwoNodesWhoseOtherPeersHaveAllLeftRejoin`, and the script of this name.
