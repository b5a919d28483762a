# A restore can lose a repaired reading that no table or topic has

**Who found it.** The model that mended `repair-across-the-backup` and `resent-plain-not-repaired`, by reading. It is what is left of those.

**How it shows.** Every table and topic is behind at the loss. A repaired reading that they lack does not come again if one of its copies was acknowledged before the backup, or if the risk budget now pays for other `plain` frames.

**It is open.** The first of these was tried, and the others were only thought through.

- Stations could send again their whole hour. With `topology.recallMargin` at an hour, the script's table lacked 0 of 2,790 readings, against 30 of 2,820 with a minute, in one run each on real processes. It was left out for its costs, which were not measured.
  Every restore's backlog would be about four times as large, and would come before the outage's spools, which drop reports once they are full. Each station that remembers less than an hour before the backup would be called `partial`, so `status` would no longer single out a real gap.
  Stations cannot choose the unexplained copies, since they hear no verdicts.
- A backup could have its last hour's unexplained reports. A shard would read an hour of verdicts for each backup, and the second pass would need a feed with holes. This is the next to try.
- Nothing can repeat the lost cluster's choice of `plain` trials, short of spending its risk a second time.

**The test.** `TestACopyFromBeforeTheBackupCanStillBeSearched` is an expected failure. It shows only that a backup lacks the copy. The script of this name, in `experiments/finds`, shows the loss on real processes.
