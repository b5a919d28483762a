# One node's thin or lossy link loses repairs that the other two could have made

**Found** by a model, as a tester of the core. Release 0.6 has it too.

**How it shows.** The link of one of three nodes falls to 100 kbit/s, or loses 40% of its packets. Two stations, which use only the sound nodes, hear 800 frames, and one copy of each has a damaged address. All reports are acknowledged.
Once the link is sound and no second pass is owed, 756 or 768 frames have readings. The others have the verdicts `noise` and `too_damaged` for good. With that node cut off altogether, all 800 have readings.
A link of 200 kbit/s lost 60 of 600. A loss of 20% lost none.

**The promise.** docs/promises.md: a fault of one node "may cost time, but it never costs a right answer", and docs/architecture.md, "A bad network". The known `choked-leader-is-kept` and `full-link-delays-commits` lose nothing.

**Cause.** All the lost frames are on the three of eight channels that this node gathers. `View.Gatherer` in internal/server/routing/reach.go picks among all nodes in reach, also one that is choked or unfit, and whose shards and stations have left it.
By the code, strays and candidates that are queued on its connections go when those are replaced, and a stray is sent again only in its first 4 s (`Pool.sendStrays`). `Reroutes` counts those breaks, but only a second pass heeds that. Nothing makes one owed for live copies.

**Right.** A copy that is given up after the way to its gatherer has broken or been choked is owed a second pass, as in [waiting-shard-loses-repairs](waiting-shard-loses-repairs.md). An unfit node might also gather nothing, if all nodes agree on that.

**Script.** `experiments/finds/testdata/core4/choked-gatherer-loses-repairs`.

**Fix.** A round trip of over 2.5 s to a node in reach hampers the search, and so do ways that keep changing: see [waiting-shard-loses-repairs](waiting-shard-loses-repairs.md). The choked node still gathers, so those readings come late, from the pass.

**Test.** `TestRepairsOutlastAChokedGatherer` in the simulation. A thin uplink did not show the bug there, and a link that grows ever later does. The script now gets 800 of 800.
