# A mistyped AppSKey outlives its correction, if the device was disabled

**Open, and new in 0.7.** Found by a model, as tester of the fix for [disabled-time-comes-as-garbage](disabled-time-comes-as-garbage.md), on real processes with a stand-in for ChirpStack.

**How it showed.** The server had mistyped AppSKeys for three devices. They were disabled, a round came, the keys were corrected, and the devices were enabled and confirmed. All 30 readings from the disabled time came as garbage. Release 0.6 delivers them right.

**Cause.** A round that sees the old key at the server is taken to show that the meter still used it. Here the meter never did. The server's answers are the same in both stories, and only version 2 of the frame shows its key.

**Why the fix stays.** Undoing it would garble the other story, in which nobody has made a mistake. Here the list had a wrong key, as in `U5`, and each reading names that key and keeps its ciphertext.
A confirmation that says which story is true would end both, and is a new feature.

**What to do.** Remove the meter before the device is enabled, which erases its former keys. The manual now says so.

**Test.** `TestAMistypedAppSKeyIsCorrectedWhileItsDeviceIsDisabled` in `internal/core/registry` expects the failure, and shows that the removal avoids it.
