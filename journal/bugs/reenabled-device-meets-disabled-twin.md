# A device that is enabled again was in conflict with a disabled one

**Who found it.** A model, testing the registry's latest fixes on 1ae47d54. It is new with 729e1757.

**How it showed.** A's session moved to B while A was disabled. Then B was disabled and A enabled, and none of A's 100 frames was delivered. They were kept, and `sync` and `status` named the pair.

**The cause.** A put wakes a disabled twin if its own row has ended, so that [a removed twin cannot take its frames](removed-twin-takes-frames.md). A's row lost its dormant keys to B, and so looks like a removed one.

**The fix.** A disabled device's row is kept for good, and a removed one's for a week at most. The put now tells them apart by that, and wakes nothing for a disabled one, which takes the keys over as a new meter would. Nothing more is stored.

**The tests.** `TestADeviceThatIsEnabledAgainTakesItsSessionBackFromADisabledOne` and `TestATwinThatWasDisabledAndRemovedTakesNothingFromADisabledOne`, in `internal/core/registry`.
