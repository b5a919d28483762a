# A frame whose time was a guess was decrypted with an AppSKey that came after it

**Found** by a model, as a tester who read the rules of level 6. [An earlier check](../runs/check-of-meters-and-sync-0.7.md) had it as a lead.

**How it shows.** A station holds a frame. Its device is disabled, a round sees the old AppSKey, and that key is then changed and confirmed. The station has rebooted and lost its clock, so it dates the frame too late, and says that this is a guess.
All 16 `plain` frames and frames of version 1 came as garbage, labelled `clean`. Those of version 2 were right, and so were all if the station knew the time. The station was the Go client, with `OfferUncertain`. An agent whose clock is unset after a reboot makes much the same guess, of 10 s before its start.

**The promise.** Promise 1, and docs/sync.md: "The frames from before the last round that saw the old AppSKey are then decrypted with the old one". None of the promises depends on the time of day at a station.

**Cause.** `FormerKeys.At` in internal/core/shard/sessions/formerkeys.go compares a report's time whether or not it is `TimeUncertain`. `Lapse.Covers`, beside it, trusts no guess. By the same code, a guess that is too early gives the old key to a later frame.

**Right.** Such a frame goes by its counter, as an erasure has it do, or is kept as `key_in_doubt`.

**Script.** `experiments/finds/testdata/core3/guessed-time-takes-later-key`.

**Tried.** A guess no longer selects an old key, since one that is too early could do so for the rest of the session. So only frames from before the change can be wrong. To hold those back, a former key needs the first counter that is known to have the new one, which is not built.
`TestATimeThatIsAGuessSelectsNoFormerAppSKey` shows the part that is mended.
