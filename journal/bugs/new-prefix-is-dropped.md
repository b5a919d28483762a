# Other networks' frames left a new address range no room

**Found** by a model, as a tester of release 0.6.

**How it showed.** Strangers had filled a station's share, and 50 of 50 frames under a new prefix were dropped. Their keys came after the history had gone.

**Cause.** All ranges with no meter shared one quarter of the room, in the order of their coming.

**Fix.** From level 6 a shard counts its kept bytes by prefix. Past that quarter, a range may still take a fifth of what is left of three eighths of the room, so each busy network stops at its own share.

**What else was considered.** Giving up the oldest stranger's frame would cut every new range's 72 hours short. Counts in the leader's memory would give the strangers more at each election.

**Cost.** Ranges with no meter can take three eighths of the room, where they took a quarter. A head grows by 9 bytes for each prefix.

**Limit.** A new range that outgrows its share, or whose prefix the strangers use too, still loses frames. A finite disk cannot keep all of another network's, and refusing them would fill every spool. That is `new-range-outgrows-its-room`.

**A share for each address** was tried in place of each range's, on the shard's rig with 400,000 bytes of room. Strangers sent 3,000 frames at one station, and then a new meter sent 40. The table has how many of those came.

| the strangers' addresses | same prefix, by range | same prefix, by address | other prefix, by range | other prefix, by address |
|---|---|---|---|---|
| 1 or 10 | 0 | 40 | 40 | 40 |
| 100 | 0 | 12 | 40 | 12 |
| 3,000 | 0 | 0 | 40 | 0 |

That ends the expected failure's case, whose strangers have one address. But a real network has thousands, and then shuts out new ranges that are safe today, so it was left out. Each of its meters sends just what an unregistered one of the fleet does.

**Test.** `TestBusyNetworksLeaveANewRangeRoom` in `internal/core/shard`, which has that expected failure, and the script.
