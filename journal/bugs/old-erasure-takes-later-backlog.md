# A meter that was once erased loses the backlog of a later session, if its gateway reboots while it holds that

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault, at any time after the erasure. A gateway reboots while it holds the first frames of a meter's new session.

**How it showed.** The clean frames are acknowledged, and get neither a reading nor a verdict that is served. The meter had delivered since its erasure, and the other meters lose nothing.

**Cause, mostly from reading.** `noteStart` in `shard/erasedlate.go` marks every new session of an erased EUI for good, and `followsReading` looks only at that session's own counters.

**What would be right.** A session that follows one with readings since the erasure gets no mark.

**Test.** `experiments/finds`: `TestFinds/old-erasure-takes-later-backlog`, which is expected to fail.
