# Delivered frames kept a small room full

**Found** by [the release check](../runs/sixth-release-check.md), on d41f45e4, as real processes.

**How it showed.** With `--kept-bytes 1MB` and 12 shards, half of 8,000 meters sent before their import. The import delivered their kept frames, and yet the shards went on refusing every frame that they would have had to keep, for the seven minutes that the run waited.
The manual says that such frames wait only until the import. One was the second frame after a jump of a `plain` counter, so the first, which had been acknowledged, stayed `unconfirmed`. Thirteen second passes were still owed. A run with no fault of a node did the same: 1 to 10 frames waited in each shard, and used 103 to 110% of its room.

**Cause.** A shard knows the sizes of its kept frames only by stretches of up to 4,096, and charged the whole of the first stretch while any frame in it waited. Tidying did not help, because a moved frame keeps its time, and so lands in the same stretch while that is the last.
One forged frame could therefore hold a room of a stretch or less for 72 hours. That takes a limit of under about 1 MB for each shard. A run with 4 MB for each refused nothing for want of room.

| mend | judgement |
|---|---|
| End a stretch at a part of the room | The room is a node's own setting, and stretches are replicated |
| Give moved frames a new stretch | It changes a rule of the log, and still charges frames until half of them have gone |
| **Charge the first stretch by its share of frames from the floor on** | Built. Only leaders and `status` read that figure, so no format or rule changes. It is exact for frames of one size, and otherwise wrong by under a stretch |

**Test.** `kept.TestFramesBeforeTheFloorTakeNoRoom` fails without the mend. With it, the first run's seed and faults gave 83 refusals for want of room in place of 8,486. Every report was acknowledged, every clean frame delivered, and every pass done.
