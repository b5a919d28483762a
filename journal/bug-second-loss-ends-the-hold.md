# A second loss lets go of the readings that the first held (open)

**Who found it.** A model, testing the latest fixes on 66801dc7.

**How it showed.** A restore undid a consumer's registration, and a loss was accepted seconds later. The consumer returned within the hour, and missed 600 of 800 readings.

**The cause.** `BeginHold` replaces a hold that is in force. Without [the hold](bug-lost-name-misses-readings.md), all 800 were missed.

**The fix.** None was tried. Keeping the earlier position is not enough, since a node times a hold by its position, and the second loss would get only the rest of the first's hour.

**The test.** `TestASecondLossKeepsWhatTheFirstHeld` in `internal/core/shard` is an expected failure, as `lost-name-misses-readings`.
