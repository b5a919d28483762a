# A node of five or more dated reports too early after its machine's suspension

**Found** by a model, in the [check of the fixes of kept frames](../runs/check-of-frames-0.7.md). The fix of [`slow-clock-disables-early`](slow-clock-disables-early.md) caused it, so no release has it. It was shown on stopped clocks, and not on a real machine.

**How it showed.** A machine was suspended for an hour. From its first peer's message until half of its peers had been heard, it dated reports an hour early. Such a report could also pass for one from before a disabling.

**Cause.** The monotonic clock stands still in a suspension, so the peers' last messages seemed recent, and their clocks slow. One new message undoes that majority only among three or four nodes.

**Fix.** A peer counts as agreeing until it has been heard since this node's time of day was last stepped.

**Limit.** Messages from before the suspension that still wait in most peers' connections have the same effect, until those are replaced. That is by a reading of the code.

**Test.** `TestOnlyThePeersThatWereHeardSinceAStepOfTheClockOutvoteIt` in `internal/server/mesh`.
