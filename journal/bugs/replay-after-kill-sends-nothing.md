# A killed forwarder's readings are listed only at its next start

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it shows.** After SIGKILL, `consumers list` shows nothing in doubt, and `--replay` sends nothing. The next start then lists about 10,000 readings. None is lost or doubled.

**Cause.** Only a later claim lists what a holder has left.

**What was tried.** A node listed a holder's readings 3 s after it had hung up. That [doubled the readings of a forwarder that was only cut off](cut-off-forwarder-sends-listed.md), and was undone.
Having `--replay` take the subscription was dropped, since it too cannot tell a dead forwarder from one that is waiting.

**Why they cannot be listed sooner.** The cluster hears nothing from a holder that was killed, and nothing from one that is cut off and still using its readings. A replay must send them in the first case, and doubles them in the second.
Only a lease would tell the two apart, and programs written for 94be405 keep none.

**Fix.** `GetConsumer` says what the holder has been sent. A replay waits until some of that is confirmed in each shard. If it stands still for 5 s, the replay sends what is listed, and fails with the reason.
A limit of 5 s for each shard would have blamed a live forwarder that takes a backlog's shards in turn, so any progress through those readings restarts the time.

**Test.** The old test demanded the listing, which nobody can know to be right. `TestAReplayDoesNotLeaveOutACrashedHoldersReadingsInSilence` demands the failure, and then all ten readings.
