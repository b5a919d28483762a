# A second loss let go of the readings that the first held

**Who found it.** A model, testing the latest fixes on 66801dc7.

**How it showed.** A restore undid a consumer's registration, and a loss was accepted seconds later. The consumer returned within the hour, and missed 600 of 800 readings.

**The cause.** `BeginHold` replaced a hold that was in force. Without [the hold](lost-name-misses-readings.md), all 800 were missed.

**The fix.** A second loss renews the hold, which keeps its position. A name that returns has the readings between the losses in doubt, since it may have been sent them.
The hold's high bits count its renewals. So nodes time it afresh, and an end that was asked for before the second loss does nothing.

Keeping the earlier position alone would have made things worse. If a backup from the first hour is restored a month later, its held readings have passed their age, and the restore's own hold would end at once.
So a renewed hold ends in two steps: first for the readings before the last fork, and then for the rest. Removing a name likewise lets go only of what that name may have been sent.

**Cost.** The last loss's readings can be held for two hours, though never beyond what history would keep.

**The test.** `TestASecondLossKeepsWhatTheFirstHeld` in `internal/core/shard`. In the tester's case, none of the 800 is missed now.
