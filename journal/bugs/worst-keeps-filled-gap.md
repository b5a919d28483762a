# A meter stays among the worst served after a backlog has filled its gap

**Found** on real processes by a tester, which was a model. A meter had 40 counters lost, and joined again. A station then brought all 40. `report` said 0 lost, and `meters worst` still said 40.

**Cause.** The put hands the new session three counts, once. The backlog is delivered in the replaced session's shard, which is usually another, and shards tell each other nothing.

**The fix,** at level 5. A shard remembers which replaced sessions' counts have changed. Each second its leader passes those on along the meter's sessions, and then says so in the log, so a failover loses none.

Asking for the earlier sessions when the list is shown lost: stale meters would crowd the true ones out of each shard's twenty, and the old counts would return once the replaced session's row was freed.

`TestABacklogClearsTheLossesThatAMeterTookIntoItsNextSession` now waits for the list, and adds a second rejoin, a gap that a backlog shows, and restarts.
