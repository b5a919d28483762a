# A damaged frame after a gap and a change of profile was lost (L3)

**Found** by a model that tested kept frames on 94be405, as real processes.

**How it showed.** 100 meters changed from `spread` to `full` while 40 frames went unheard. The next frame had one damaged byte at each of two stations, and all got `too_damaged`.

**Cause.** A candidate is tried in another profile only near the expected counter, and it was not kept for the far search.

**Fix.** At level 4 it is kept, and gets that search. [The frame that comes before its keys](L10-damaged-before-keys.md) has the change, its cost and its limits.

**Test.** `TestARebuiltFrameAfterAJumpAndAChangeOfProfileIsDelivered`.
