# A consumer that is newer than the backup misses the restored cluster's readings (open after an hour)

**Found** by a tester, which was a model, while it tested the operator's tools on 8a898b7b.

**How it shows.** A subscription began after the last backup, and the site was restored. A forwarder went on by itself, and confirmed the stations' backlog. The subscription was then restarted, and got none of those 600 readings. None was in doubt.

**Cause.** No shard knows the name, so it begins like a new one, after what all others have confirmed. An accepted loss that takes a registration does the same, unless [other shards supply the name](reborn-shard-forgets-consumer.md) in time.

**Fix.** From level 4 on, a shard that forks holds all readings from there, as a consumer that confirms nothing would. A name that is new meanwhile begins there. Checkpoints have the hold, and children inherit it.
Any of the shard's nodes ends it by a command: after an hour, or as soon as it would delete a held reading as history, for its age or for want of room. So the hold takes no room that history would not, and a filling disk ends it within seconds.
A limit on the count of readings was rejected, since no one count suits every disk.

Removing a name that was sent a held reading ends the hold too, or the name would get it again if it came back. The first version only cleared the hold there, and the test showed that the last name still got five readings twice.

**Cost.** A backup from that hour carries the held readings, and a new replica copies them. A name that is truly new gets them too. Each node counts the hour from its own start, if that is later.

**Why no whole fix exists.** A cluster whose backup lacks a later name is the same as one in which that name never existed. The second must let go of confirmed readings, or its disks fill and `--history` means nothing.
The first must keep them until the consumer returns, however late that is.

**Tests.** `TestReadingsAreHeldForTheNamesThatALossMayHaveTaken`, `TestNoReadingIsHeldBeforeTheFourthLevel`, `TestAHoldKeepsNoMoreThanHistoryWould` and `TestHeldReadingsGoWhenHistoryWould`.
`TestANameThatEveryShardHasLostMissesNoLaterReading` has a name return after the hold, and is expected to fail, as `lost-name-misses-readings`.

**Fixed later.** The cluster now stays [shut until it is told](../shut-until-told.md), and the hour begins when it opens. A name that comes later still is refused until `consumers register` has said what it misses. The test is now `TestANameThatEveryShardHasLostMissesNoLaterReadingUntold`.
