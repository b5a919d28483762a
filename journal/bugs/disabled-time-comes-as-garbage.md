# What a disabled device sent was decrypted with an AppSKey that it got later

**Shown** on real processes, with a stand-in for ChirpStack, by a tester, which was a model. Five disabled devices went on sending, and a round saw their keys unchanged. They then got new AppSKeys, were enabled, and the change was confirmed.
All 50 readings from the disabled time came as garbage. A test then showed that frames of version 2 were lost instead.

**Cause.** A session had one AppSKey for all its frames, and nothing noted until when the old one was known to be right.

**Fix.** From level 6 on, a dormant session notes when a round last saw its AppSKey at the server. If it returns with another, it keeps the old one as a former key, with that time (`sessions/formerkeys.go`).
A frame that was heard before then is decrypted with it. A frame of version 2 is tried with each key, since its tag shows the right one. Former keys go cold with their session, and a removal erases them.

**Also considered.** To hold the earlier frames back would lose them after 72 hours, although their key is known. The frames between the last round with the old key and the first with the new one could be held back too,
but no command could then say which key each has. They get the confirmed key, as the frames of any suspension do.

**What remains.** `backlog-takes-later-key`: an enabled device's frames get the confirmed key if a station holds them through the whole change. The same fix needs a time in every live session's row, which each round would rewrite.
The time of the suspension cannot stand in for it. That was built, and passed the issue's test, but was taken out: after an outage or a restore the suspension comes hours after the change, and all the backlog in between would get the old key, where it now gets the right one.

**Cost.** Each reading takes a look-up in a map that is nearly always empty. A former key takes 28 bytes in section 32 of its shard's head, and one more trial for its session's frames of version 2.
Repair still predicts readings with the present key, so it may rebuild fewer damaged copies from before the change.

**Tests.** `TestWhatADisabledDeviceSentKeepsItsAppSKey`, `TestFormerAppSKeysOutlastRestartsAndGoCold` and `TestARemovalErasesFormerAppSKeys`.
