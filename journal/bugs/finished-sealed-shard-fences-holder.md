# A sealed shard that a holder had finished fenced it after an accepted loss

**Who found it.** A tester, which was a model, found it on real processes of e7e23713, while it tested subscriptions.

**How it showed.** `tail --subscription` had finished a sealed shard, and an accepted loss undid its claim there. Its planned stop failed with "another holder has taken the subscription", though there was none, and 86 readings stayed unconfirmed. It missed and repeated nothing.

**The cause.** Only a resumed claim took a holder back, and a holder never resumes in a shard that it has finished. Its release then met the number of the holder before it.

**The fix.** It is told with [the other cases of a holder after a loss](holder-ends-after-loss.md).

**The test.** `TestAHolderStopsCleanlyThoughASealedShardLostItsClaim`.
