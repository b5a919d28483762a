# What a disabled device sent was decrypted with an AppSKey that it got later

**Shown** on real processes, with a stand-in for ChirpStack, by a tester, which was a model. Five disabled devices went on sending, and a round saw their keys unchanged. They then got new AppSKeys, were enabled, and the change was confirmed.
All 50 readings from the disabled time came as garbage. A test then showed that frames of version 2 were lost instead.

**Cause.** A session had one AppSKey for all its frames, and nothing noted until when the old one was known to be right.

**Fix.** From level 6 on, a session that returns with another AppSKey keeps the old one as a former key (`sessions/formerkeys.go`). At first its end was the last round that saw it. Now [the operator gives that](../which-app-key.md).
A frame that was heard before then is decrypted with it. A frame of version 2 is tried with each key, since its tag shows the right one. Former keys go cold with their session, and a removal erases them.

**Cost.** Each reading takes a look-up in a map that is nearly always empty. A former key takes 37 bytes in section 32 of its shard's head, and one more trial for its session's frames of version 2.
Repair still predicts readings with the present key, so it may rebuild fewer damaged copies from before the change.

**Tests.** `TestWhatADisabledDeviceSentKeepsItsAppSKey`, `TestFormerAppSKeysOutlastRestartsAndGoCold` and `TestARemovalErasesFormerAppSKeys`.
