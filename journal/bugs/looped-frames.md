# Two looped frames passed the limit on repeats

**Found by** a model that tested the guards against bad input on 94be405.

**How it showed.** A station repeated two frames in turn, and each was taken 1,870 times a second.

**Cause.** The node remembered only a station's last frame.

**Fix.** It remembers the last 64 different ones. Each count drains at 20 a second. Without that, a station's honest resends to a waiting shard would have counted as a loop, and held up its other reports.

**Tests.** `TestALoopOfSeveralFramesIsSlowed` and `TestResendsAtTheAskedPaceAreNoLoop` in `internal/server/intake`.

**Cost.** A search of 256 bytes for each report, and 1.3 KB for each station. A loop of over 64 frames meets only the station's rate limit.
