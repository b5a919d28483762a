# Two restarts at once set an absent node's 10 minutes back

**Found** by the model that mended [the case of one restart](restart-postpones-demotion.md).

**How it showed.** One node was away, and the processes of both others restarted together. A reboot after `--keep-vote` then made the shards wait.

**Cause.** Only running processes knew how long the absence had lasted.

**Fix.** While a voter is away, each replica notes that once a second in the file of marks. The note has a slot of its own, since 94be405 would take a longer mark for a reboot. A leader with no better knowledge tells it, and only a follower that has none believes it.
An outdated note is never told: had the voter served since, the log beside that note would be too short to win.

The time in which both processes are down does not count. No vote could have been taken in it.

**Tests.** `TestTwoRestartsAtOncePutOffNoDemotion`, and `TestAnAbsenceThatHasEndedIsNotRecalled` for the outdated note.

94be405 does not renew the note of an absent voter, so one may be stale if a node goes back and is upgraded again. By the code, it counts only if that voter is away then, and the other voter has restarted too and knows no better.
An upgrade of one node at a time, with all nodes ready, never meets that. At worst the voter is demoted early, which loses nothing.
