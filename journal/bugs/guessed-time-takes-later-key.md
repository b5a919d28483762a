# A frame whose time was a guess was decrypted with an AppSKey that came after it

**Found** by a model, as a tester who read the rules of level 6. [An earlier check](../runs/check-of-meters-and-sync-0.7.md) had it as a lead.

**How it shows.** A station holds a frame. Its device is disabled, a round sees the old AppSKey, and that key is then changed and confirmed. The station has rebooted and lost its clock, so it dates the frame too late, and says that this is a guess.
All 16 `plain` frames and frames of version 1 came as garbage, labelled `clean`. Those of version 2 were right, and so were all if the station knew the time. The station was the Go client, with `OfferUncertain`. An agent whose clock is unset after a reboot makes much the same guess, of 10 s before its start.

**The promise.** Promise 1, and docs/sync.md: "The frames from before the last round that saw the old AppSKey are then decrypted with the old one". None of the promises depends on the time of day at a station.

**Cause.** A former key was chosen by a report's time, whether or not that was a guess. By the same code, a guess that was too early gave the old key to a later frame.

**Fix.** Such a frame goes by its counter, if readings with times show on which side of the change that lies. Otherwise it is kept as `key_in_doubt`, until the operator gives the counter. See [the design](../which-app-key.md).

**Tried before.** A guess selected no old key. That mended only the guesses that are too early.

**Tests.** `TestAFrameWhoseTimeIsAGuessGoesByItsCounterOrWaits`, and the script of this name.
