# Other networks' frames left a new address range no room

**Found** by a model, as a tester of release 0.6.

**How it showed.** Strangers had filled a station's share, and 50 of 50 frames under a new prefix were dropped. Their keys came after the history had gone.

**Cause.** All ranges with no meter shared one quarter of the room, in the order of their coming.

**Fix.** From level 6 a shard counts its kept bytes by prefix. Past that quarter, a range may still take a fifth of what is left of three eighths of the room, so each busy network stops at its own share.

**What else was considered.** Giving up the oldest stranger's frame would cut every new range's 72 hours short. Counts in the leader's memory would give the strangers more at each election.

**Cost.** Ranges with no meter can take three eighths of the room, where they took a quarter. A head grows by 9 bytes for each prefix.

**Limit.** A new range that outgrows its share, or whose prefix the strangers use too, still loses frames. A finite disk cannot keep all of another network's, and refusing them would fill every spool. That is `new-range-outgrows-its-room`.

**Test.** `TestBusyNetworksLeaveANewRangeRoom` in `internal/core/shard`, which has that expected failure, and the script.
