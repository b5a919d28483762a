# A backlog had its meter named as restarted in a quiet shard

**The bug.** A station sent frames with closed counters, oldest first and with their true times. If the leader had heard no live frame since its election, or for an hour, `status` said that the meter's latest frames had closed counters. No release had it.

**The cause.** The leader takes the time of day from the freshest report, and each frame of such a backlog is the freshest so far.

**The fix.** When that time leaps a minute ahead, what seemed live was not, and the leader forgets those suspicions. Proved restarts stay. A backlog whose last minute has three such frames of one meter can still name it, until the shard's next live frame.

**The test.** `TestABacklogOfCopiesNamesNoMeterInAQuietShard`.
