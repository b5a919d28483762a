# A mixed pair was stored if the pair before it came while the device was disabled

**Shown** on real processes, with a stand-in for ChirpStack, by a tester, which was a model. Five disabled devices got new keys, and were enabled halfway through a further change. The round exited with 0, and all 50 readings were garbage.

**Cause.** The new pair [was never stored](missed-join-then-disabled.md), so the mixed one had nothing to be compared with.

**Fix and cost.** Those of that bug. A pair that comes while a device is disabled is itself compared first, so a mixed one is not stored then either.

**Test.** `TestAPairIsComparedWithOneThatCameWhileItsDeviceWasDisabled`.
