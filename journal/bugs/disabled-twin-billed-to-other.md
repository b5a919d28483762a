# A disabled twin's frames went to the other

**Who found it.** A tester, which was a model, showed it on real processes of bb23cacf, while it tested the fixes of the registry.

**How it showed.** Of two devices with one session, the one on the air was disabled. All its 100 frames were delivered as the other's.

**The cause.** Disabling ended the key conflict, as a removal does. But it does not say which device is the leftover.

**The fix.** A disabled twin's session is only marked as replaced, and no timer ends that while it has a twin.

**The cost.** Disabling a leftover does not free the other meter. That takes `meters remove`, as the manual says. The fix caused [another bug](disabled-twin-delivers.md).

**The test.** `registry.TestDisablingATwinGivesTheOtherNothing`.
