# A frame from before a handover was taken for a restart

**Found** by a model, as a tester of the fixes for 0.7. No release had it.

**How it showed.** Meters were handed over at 500, and a later list moved them on to 1,000. A backlog brought their frames 600 and 0, and each of the latter had the verdict `counter_reset`.

**Cause.** The first reading lay below the window, so its row said `HeardEarlier` before the counter was taken. That kept the handover's mark from being cleared, and it then passed for the marks of the readings 0 and 1.

**Fix.** The mark is cleared whatever that flag says.

**Cost.** One session in 65,536 has such marks of its own, and loses them if a list moves it on by over 128. They only help to tell a restart.

**Tests.** `TestAFrameFromBeforeAHandoverShowsNoRestart` in `internal/core/shard`, and the script.
