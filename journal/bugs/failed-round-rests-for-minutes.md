# A second pass searched in vain, and then rested for minutes

**Found** by [repeating a run](../runs/starved-cores.md) in which second passes had taken 18 minutes, with a log of every round.

**How it showed.** One node's round went on for 235 s, though the terms of all its six passes had ended. It then failed, and its worker rested for 238 s. About 700 acknowledged clean frames had no reading meanwhile, although the load had ended.

**Causes.** A round learnt of an election only when it tried to move its passes on. Until then it competed with the new leader's round for the same searches.
And a worker rested ten times as long as it had worked after a failure, as it does once it has caught up. Its work is measured by the clock, so starved cores lengthen that rest too.

**Fix.** A round checks before each offer that one of its terms lasts. After a failure the next round follows at once, and further failures in a row earn 1, 3, 7 and then 10 times their work. So a pass that cannot end still takes only a tenth of the time.

**Tests.** Without the first mend, `TestASecondPassStopsSearchingWhenItsTermEnds` sees 1,376 more reports searched. `TestAWorkerRestsOnlyOnceItHasCaughtUpOrKeepsFailing` has the second.

**What remains** is listed as `no-deadline-for-second-passes`. A starved node stops its passes, and sheds their searches. Any shed search makes every node's round repeat its batch at half the size, and a batch takes at least 4 s. One round so fell from 551 transmissions in a batch to one.
Intact frames need no search, and could go first. That was not tried, since it would move their meters' counters past the damaged frames, at an unknown cost in recovery.
