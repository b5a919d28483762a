# Frames of a new address range, or of a station with no room, were acknowledged and dropped (L10)

**Found** by a model that tested kept frames on 94be405, as real processes.

**How it showed.** 200 meters of a new range sent 600 clean frames, and were imported 20 s later. None was delivered, and `status` counted none as dropped.

**Cause.** Only frames of a registered prefix were kept. And the check of a report ignored whether keeping it had failed.

**Fix.** Frames of any range are kept while under a quarter of the room is in use, and are counted as dropped beyond that. They are never refused, since most are other networks'.
A frame of the fleet's ranges that finds no room is refused as `DISK_FULL`, and waits in its station's spool. The alert for dropped frames became one for refused ones.
The simulation no longer excuses frames that found no room: it raises `--kept-bytes` at the end, and wants them all.

**Cost.** Other networks' intact frames now take up to a quarter of the kept frames' room, at about 100 bytes each.

**What remains.** Nothing tells a new range from another network's, so a new range's frames are still dropped once foreign ones have filled that share.
Nor can another network under the fleet's own prefix be told from the fleet. If its frames fill a station's whole share, they are refused too, and hold up that station's backlog until some expire or the limit is raised. `status` warns from half of the share on.

**Test.** `TestFramesOfANewRangeAreKept`, `TestOtherNetworksFramesAreNeverRefusedAndLeaveTheFleetItsRoom`, `TestAFrameOfTheFleetThatFindsNoRoomIsRefused`, and the fault test `TestKeptFramesAlertBeforeAnyIsRefused`.

**Open, as `L10-new-range-crowded-out`.** `shard.TestFramesOfANewRangeAreKeptBehindOtherNetworks` is the expected failure for the frames that are still dropped.

**Why no fix is whole.** Take two histories with the same frames of unregistered ranges, more than the disk holds. In one, a range is imported on the third day, and in the other they are all foreign. Until then they look the same.
The first needs each frame to be kept or refused, and so some to be refused. The second needs none to be, since a refused frame stays in its station's spool, holds up the backlog, and in the end crowds out the fleet's own.
A share for each prefix only moves the point at which that happens, since the range that is imported may be the largest.

Refusing them was tried, by having `keep` give `noRoom` for every range. `TestOtherNetworksFramesAreNeverRefusedAndLeaveTheFleetItsRoom` then failed: a station got `DISK_FULL` for foreign traffic alone, which no import would ever clear.

**`L10-new-range-crowded-out` is fixed** at level 5 by [the second pass](../second-pass.md), for keys that come within the history.

**Strangers under the fleet's prefix** were not staged. By reading, they slow a station's backlog and do not stop it: the agent puts whatever has been refused for 3 s behind the rest, whatever the reason, as `TestTheBacklogOfAWaitingShardHoldsUpNoOther` shows.
They do stay in its spool, and so take room from a later outage. Acknowledging them for the second pass would cut the fleet's own frames from 72 hours to the history, so that was not done.
