# Two meters with one key stream shared a verdict

**Found by** a model that tested repair on 94be405.

**How it showed.** Pairs of `lean` meters had one address, one AppSKey and equal readings. 48 of 200 damaged copies were called `recovered` with the other meter's EUI, and their own readings were lost.

**Cause.** The two frames differ only in the tag and checks. Those lie side by side in `lean`, and a single burst had the benefit of the doubt.

**Fix.** The ciphertext is no evidence if another session has the address and the AppSKey. Such a meter's copy needs 50 bits from its tag and checks, or else is searched.
See [the one function that decides](same-fopts-share-a-verdict.md). Refusing such meters was rejected, since LoRaWAN allows them and they work.

**Tests.** `TestAFrameWithTheSameCiphertextIsNoCopy` in `internal/core/repair`, and `TestACopyWithNoTagSharesAVerdictOnlyIfNoOtherFrameCanHaveItsCiphertext` in `internal/core/shard`.
