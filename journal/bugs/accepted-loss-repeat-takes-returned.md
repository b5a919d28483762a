# Repeating an erasure after an accepted loss also erases what the meter has sent since it returned

**Found** by a model, as a tester of release 0.6.

**What it takes.** Rarer. A meter is erased and registered again shortly before an accepted loss.

**How it showed.** Docs/operations.md has "all recent removals and erasures" repeated, and `--at` is refused there. The repeat takes the unread readings that the survivor holds, and the frames that stations spooled in the outage.

**Cause.** `--at` was refused after an accepted loss, so a repeat took everything.

**Fix.** It is accepted, and works as in [an open restored cluster](late-repeat-erases-later-readings.md). The manual's step now gives it. [The design](../dated-erasures.md) has the costs.

**Tests.** The same as for that bug. The tester's script is `TestFinds/accepted-loss-repeat-takes-returned` in `experiments/finds`.
