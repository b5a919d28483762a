# The totals fell at restarts and splits

**Who found it.** A tester, which was a model, found it in a browser on real processes of 94be405, while it tested the dashboard against a fleet whose true figures were known.

**How it showed.** In 7 of 19 restarts the totals fell, and the rates then read up to 48 times too high. During a split, sessions, losses and rescues dipped by a tenth.

**The cause.** They were taken from the replica that had applied most, though its totals are a summary that could date from before its replay. A sealed parent was counted without its children, which the topology still called pending.

**The fix.** The replica with the highest totals is taken. A parent counts either from before its split, or from after it with its children, which now have totals from their first moment. If some shard has no replica that is known to be up to date, the totals are marked `partial`, on the page and in `status`. The survey of overdue readings is made afresh after a replay or a split.

**The cost.** That survey holds up a shard for some milliseconds at 27M meters, by estimate.

**The test.** `health.TestTotalsHaveEachMeterOnceOrSayThatTheyArePartial`, and `commands.TestTotalsNeverFallThroughRestartsAndASplit` on real nodes.
