# A disabled meter with a pending session takes mixed keys

**Who found it.** A tester, which was a model, showed it on real processes of 3da840a6, while it tested the fixes of the registry and of erasure.

**How it showed.** It came back with a new NwkSKey and its old AppSKey. All 100 readings were garbage, and `sync` then refused the right pair. 94be405 does the same.

**The cause.** Striking a listing drops its `Pending` flag, so `pairBefore` compares with the pending session.

**The fix.** None yet, for lack of time. It should compare with every remembered session.

**The test.** None yet.
