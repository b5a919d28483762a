# A consumer that is newer than the backup misses the restored cluster's readings (open)

**Found** by a tester, which was a model, while it tested the operator's tools on 8a898b7b.

**How it shows.** A subscription began after the last backup, and the site was restored. A forwarder went on by itself, and confirmed the stations' backlog. The subscription was then restarted, and got none of those 600 readings. None was in doubt.

**Cause.** No shard knows the name, so it begins like a new one, after what all others have confirmed. An accepted loss that takes a registration does the same, unless [other shards supply the name](bug-reborn-shard-forgets-consumer.md) in time.

**Why no whole fix exists.** A cluster whose backup lacks a later name is the same as one in which that name never existed. The second must let go of confirmed readings, or its disks fill and `--history` means nothing.
The first must keep them until the consumer returns, however late that is.

Holding all readings for a fixed time after a loss would narrow this, and was not tried. They would take room just when the stations' backlogs come, and each backup of that time would carry them.
The manual's steps now register such names before any other consumer runs.

**Test.** `TestANameThatEveryShardHasLostMissesNoLaterReading` is expected to fail, as `lost-name-misses-readings`.
