# A disabled meter with a pending session takes mixed keys

**Who found it.** A tester, which was a model, showed it on real processes of 3da840a6, while it tested the fixes of the registry and of erasure.

**How it showed.** It came back with a new NwkSKey and its old AppSKey. All 100 readings were garbage, and `sync` then refused the right pair. 94be405 does the same.

**The cause.** Striking a listing drops its `Pending` flag, so `pairBefore` compares with the pending session.

**The fix.** A pair is compared with whichever of the meter's sessions has either of its keys, the current one first. That also covers a live meter whose pending session was taken up, and half changed, between two rounds of `sync`.

**The cost.** Using one key of an earlier session again needs `--confirm-keys`.

**The test.** `registry.TestAPairIsComparedWithEverySessionOfItsMeter`.
