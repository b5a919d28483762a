# A pending session misses a mended header

**Found** by a model that tested the latest fixes on e7e23713, as real processes. It came with [one of them](pending-follows-wrong-header.md).

**How it shows.** `full` meters with a wrong port joined again, and their first uplinks had FOpts. The port was then mended, and the promotion of the pending sessions undid that. 90 of 100 clean frames stayed kept.

**Cause.** Any reading is taken for proof of a pending session's header. A `plain` or explicit frame carries its own, and proves nothing.

**Fix.** At level 4 a pending session's row has a bit for each of its formats that no frame has needed yet. A frame that leaves its header out clears its format's bit. The shard passes over a change of header or length only if that would take a proved format away.
One bit for the whole session would have let a usual frame block the mending of a daily log's port.

**Cost.** Each reading tests a byte of its row. The bits were spare.

**Left.** A session that was put as pending and heard before the upgrade was final counts as needing all its formats, since nothing recorded which it used. That is part of `L12`.

**Test.** `registry.TestAPendingSessionFollowsAHeaderThatItsFramesHaveNotProved` and `TestAFrameProvesOnlyItsOwnFormat`.
