# Frames that came fast were kept twice

**Found** by a model that tested kept frames on e7e23713, as real processes. 94be405 has it too.

**How it showed.** 60,000 frames with no keys came to one shard within seconds, and 118,793 waited.

**Cause.** When a held frame's time is up, the leader keeps it unless it remembers having done so. It remembers only about 30,000.

**Fix.** It notes the last held frame that it could not keep, and knows that all later ones of its term were kept. That costs nothing, and needs no level.

**What remains.** While other ranges' frames are being dropped, it still goes by that memory. A frame that is kept twice takes more room, but gives one reading, so no promise breaks.

**Test.** `TestFramesThatComeFastAreKeptOnce`.

**A lead that went with it.** Before this fix, late keys took 70 to 136 s after a flood of ten million kept frames. The same script with six million, on e0b075d8, delivered all 100 readings in about a second, and again after a restart of each node. The larger flood was not run again.
