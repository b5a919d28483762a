# A rejoin of the whole fleet could exhaust every node's memory (H4)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it showed.** It was measured in a benchmark, and not seen on real nodes. Old sessions stay beside the new ones for days, and all replicas grow alike, so the nodes would be killed together.

**Cause.** Nothing refused a put for want of memory. Rebuilds and splits had such a check already.

**Fix.** A put is refused as `UNAVAILABLE` while any node's live heap is past the limit that rebuilds keep to, and that node raises an alert. Beacons say so already, those of 94be405 too. `sync` tries again, and the frames are kept meanwhile.

**Cost.** Puts that would add no session are refused as well. Frames expire if nobody adds memory within 72 hours, so the sizing table still has its column for a rejoin.

**A node with one replica** could not say in its beacon that it was full. The beacon now has a flag for that, which `TestNoSessionIsAddedWhileASingleReplicaFillsANodesMemory` needs.

**No promise is broken by what remains.** Unused counters take their memory as frames get lost, and that is not refused. Their table has a limit for each session, and the sizing counts them.

**Test.** `TestNoSessionIsAddedWhileANodesMemoryIsFull`, in the simulation.
