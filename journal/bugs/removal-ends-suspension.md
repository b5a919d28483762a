# Disabling and enabling a device released its kept frames under a doubted AppSKey

**Who found it.** A tester, which was a model, showed it on real processes of 03410128, while it tested the core.

**How it showed.** Only the AppSKey of some devices changed, so their frames were kept. The devices were disabled and enabled again. `sync` then stored the mixed pairs, and all 100 frames were delivered with garbage for payloads.

**The cause.** A removal erased the keys and the doubt, so the registry had nothing to compare the pair with, and took the meter for a new one.

**The fix.** From the fourth level on, a removed session's row keeps its AppSKey's fingerprint, unless the meter is erased. For a meter with no live session, the registry compares a pair with the session that it would bring back, or else with the last one.
That also covers a change of either key while a device is disabled.

**The cost.** The fingerprint lies where the key was, so a row is no larger. A removed meter that comes back with one new key now needs `--confirm-keys`.

**What is left.** A meter that was removed before the upgrade was final, or whose row has been freed, is unchecked, like a new one.
The manual says so. A disabled device's old keys [now come back](rekeyed-while-disabled.md), and a removed meter's are erased on purpose.

**The test.** `registry.TestARemovedMetersKeysAreStillCompared`.
