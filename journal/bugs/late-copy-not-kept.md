# A copy that came 71 hours after the first was lost an hour later

**Found** by a model that reviewed the design of 94be405, and staged it on the shard's test rig.

**How it showed.** The second copy was acknowledged and not kept. The first expired, the keys came two hours after the second, and there was no reading.

**Cause.** The leader's set of the frames that it had kept never aged in a quiet shard.

**Fix.** The set has the minute in its key, so a copy counts as kept only within two minutes of the one that was.

**Test.** `TestALateCopyOfAKeptFrameHasItsOwn72Hours`.
