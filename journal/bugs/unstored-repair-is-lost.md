# A restore can lose a repaired reading that no table or topic has

**Who found it.** The model that mended `repair-across-the-backup` and `resent-plain-not-repaired`, by reading. It is what is left of those.

**How it shows.** Every table and topic is behind at the loss. A repaired reading that they lack does not come again if one of its copies was acknowledged before the backup, or if the risk budget now pays for other `plain` frames.

**It is open.** These were thought through, and none was built.

- Stations could send again their whole hour. That makes every restore's backlog four times as large. They cannot choose the unexplained copies, since they hear no verdicts.
- A backup could have its last hour's unexplained reports. A shard would read an hour of verdicts for each backup, and the second pass would need a feed with holes. This is the next to try.
- Nothing can repeat the lost cluster's choice of `plain` trials, short of spending its risk a second time.

**The test.** `TestACopyFromBeforeTheBackupCanStillBeSearched` is an expected failure. It shows only that a backup lacks the copy.
