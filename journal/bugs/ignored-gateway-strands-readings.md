# Readings that a sound gateway had heard stayed in doubt

**Found by** a model that tested the forwarders on 94be405.

**How it showed.** The server ignored one of two gateways, and the forwarder was down for 12 s. About half of the readings never arrived, not even with `--replay`.

**Cause.** A reading names only its first copy. The others are in the audit feed, which the forwarder read only at its newest end.

**Fix.** When all of a reading's gateways are ignored, and its copies were not gathered live, the forwarder looks them up. It finds the reading's time in its shard's audit feed by halving, and reads on for 10 s of it.
To send the frame in the name of a gateway that never heard it was rejected, since the server would aim downlinks by that.

**Tests.** `TestAnOldReadingGoesByAnotherGatewayIfItsOwnIsIgnored` in `internal/forward/netserver`.

**What is left.** The feed has no index by reading. A copy is missed if it came as a station's backlog, if it went to a child of the reading's shard, or if a run of backlog misleads the halving. Its reading is not lost, but stays in doubt, which the manual allows only for a reading that no other gateway heard.
`TestAnOldReadingGoesByACopyFromAStationsBacklog` is an expected failure for the first case. No fix was tried.

**The end.** It was wrong that the feed has no index by reading: its packs have a filter by session and counter, which `explain` uses. The new call `Feed.FindCopies` searches by that, in the reading's shard and its descendants, and the halving is gone.
The expected failure ran against a mock of the feed, which would now prove nothing. So `TestAnOldReadingGoesByACopyFromAStationsBacklog` moved to `internal/forward`, where it runs on real nodes and has a split too.
A copy whose address was damaged lies in any shard, and is not looked for, since every stranded reading would then search every feed. Until all nodes are upgraded the call may fail, and the reading then stays in doubt for a later `--replay`.

**Damaged addresses** (`damaged-address-strands-reading`) are now found by a second search, of all shards. It takes only the readings that are still stranded, those of all shards together, and runs beside the first search so as not to delay it.
The count of searches under way was only ever lowered, so a replay could give up while one was running. `TestACopyWithADamagedAddressIsFound` has the forwarder deliver such a reading.
