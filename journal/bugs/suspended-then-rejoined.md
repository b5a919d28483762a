# A join released frames under a doubted AppSKey

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it tested kept frames, after a review had suspected it.

**How it showed.** Only the AppSKey of 20 meters changed, so `sync` suspended them. They later joined again, and all 100 kept frames were delivered as `clean`, with garbage for payloads.

**The cause.** A suspension did not note which key had been offered. Any successor ended it, on the assumption that the other key had been the successor's.

**The fix.** At level 4 a suspension notes the fingerprint of the other key, and only the session's first successor ends it, if that has the key. If two keys have been offered, none does. Otherwise the session is replaced and stays suspended, until the operator puts it with the right key.
Level 3 cannot store the fingerprint, so there the registry does not mark a suspended session as replaced at all. The price is that an ordinary change of both keys, AppSKey first, also waits for the operator until the upgrade is final.

**What remains.** A meter that really used the new AppSKey with the old NwkSKey, and then gets only a new NwkSKey, looks exactly like one change of both keys. No frame can tell them apart, as in U5. Its readings name their key, and `meters correct` mends them.

**The test.** `shard.TestOnlyASuccessorWithTheDoubtedKeyEndsASuspension`, `registry.TestAJoinDoesNotSayWhichAppSKeyASuspendedSessionHad` (both levels) and `registry.TestTheSecondKeyOfAChangeEndsTheSuspension`. `TestOneNewKeyIsStoredOnlyWhenItIsConfirmed` used to require that no replaced session is suspended, which was the bug, and now models which of them stay suspended.

**With [version 2 of the frame](../frame-version-2.md#sync)** what was left gives no garbage, and the frames wait for their key.
