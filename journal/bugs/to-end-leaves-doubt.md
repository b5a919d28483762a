# A subscription with `ToEnd` left readings in doubt

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** Five runs under live traffic each returned nil, and 215 to 986 readings were never handed over.

**Cause.** `ToEnd` cancelled the streams, and only `Finish` looked after what was on its way.

**Fix.** Every `Run` [gives that back](planned-stop-gives-up.md), and `ToEnd` implies `Finish`.

**Test.** `TestARunToTheEndMissesNothingAndLeavesNothingInDoubt`.
