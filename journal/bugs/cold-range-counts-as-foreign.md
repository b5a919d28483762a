# A backlog was dropped once every meter of its address range had gone cold

**Found** by a model, as a tester of release 0.6.

**How it showed.** With strangers' frames in their part of the room, none of 100 frames from before a disabling was delivered.

**Cause.** Only live sessions made a prefix the fleet's, and a cold session delivers only frames that are kept.

**Fix.** A frame is also the fleet's if its shard has had cold sessions under its prefix, and it was heard before the last of them went cold, or at a guessed time. That time is not stored, so a new leader takes its own start for it.

**What else was considered.** Counting such a prefix for good is one line. But a fleet that has left a public network's prefix would then keep all of that network's frames, and have them refused once the room is full.

**Cost.** Strangers' backlogs under such a prefix count as the fleet's if they are older than the leader's term.

**Test.** `TestARangeThatHasGoneColdKeepsItsRoomForBacklogsAlone` in `internal/core/shard`, and the script.
