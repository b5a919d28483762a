# Other networks' frames left a new address range no room

**Found** by a model, as a tester of release 0.6.

**How it showed.** Strangers had filled a station's share, and 50 of 50 frames under a new prefix were dropped. Their keys came after the history had gone.

**Cause.** All ranges with no meter shared one quarter of the room, in the order of their coming.

**Fix.** From level 6 a shard counts its kept bytes by prefix. Past that quarter, a range may still take a fifth of what is left of three eighths of the room, so each busy network stops at its own share.

**What else was considered.** Giving up the oldest stranger's frame would cut every new range's 72 hours short. Counts in the leader's memory would give the strangers more at each election.

**Cost.** Ranges with no meter can take three eighths of the room, where they took a quarter. A head grows by 9 bytes for each prefix.

**What that left** was `new-range-outgrows-its-room`: a new range lost frames if strangers used its prefix too.

**A share for each address** was tried in place of each range's, on the shard's rig with 400,000 bytes of room. Strangers sent 3,000 frames at one station, and then a new meter sent 40. The table has how many of those came.

| the strangers' addresses | same prefix, by range | same prefix, by address | other prefix, by range | other prefix, by address |
|---|---|---|---|---|
| 1 or 10 | 0 | 40 | 40 | 40 |
| 100 | 0 | 12 | 40 | 12 |
| 3,000 | 0 | 0 | 40 | 0 |

That ends the expected failure's case, whose strangers have one address. But a real network has thousands, and then shuts out new ranges that are safe today, so it was left out. Each of its meters sends just what an unregistered one of the fleet does.

**Room for lookalikes,** from level 7, mends that with no setting. Strangers can be told apart after all, though not by address: they send no frame in Reweave's own layouts, and few `plain` ones with a reading length of the fleet's.
A frame that has such a form, and that the two earlier rules would drop, may take a further eighth of the room. That is counted apart, so it takes nothing from those rules, and is shared by a hash of the address, so a few busy senders do not fill it.

| 400,000 bytes of room, and strangers under the new range's own prefix | kept before | kept now |
|---|---|---|
| One busy sender with the fleet's form, and then 40 frames of a new meter | 0 | 40 |
| 3,000 `plain` devices with other lengths, and then 200 frames of 20 meters, `plain` or `lean` | 0 | 200 |

The fleet's ranges are now sure of half of the room, where they had five eighths. A step that keeps a frame has a flag for this, and a head up to 128 more counts.

**Declaring prefixes** was proposed by a review, and not built. It does nothing by default, and an operator who knows the range beforehand can already claim it by importing one meter there.
Keeping the verdicts for 72 hours after any drop would let a second pass find them all, but an erased meter's reports would then outstay `--history` and a day.

**What no fix can reach.** A range with no meter still loses frames if its lookalikes pass that eighth, which is 8 GiB or about 80 million frames on a large disk, or if its meters send `plain` frames of a length that the cluster has never had. Those are bit for bit what another network sends, a disk is finite, and to refuse them would fill every spool. They are lost only if the keys also come later than the history.

**Tests.** `TestBusyNetworksLeaveANewRangeRoom`, `TestAWholeNetworkUnderItsPrefixLeavesANewRangeRoom` and `TestLookalikesLeaveTheFleetHalfOfTheRoom` in `internal/core/shard`.
