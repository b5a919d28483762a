# A snapshot with a hole replaced the log that had the last good copy

**Found** by a model that tested the core on 001dc447.

**How it showed.** One bit was bad in the leader's newest readings. The only other node that had them returned on a sound disk, and got a snapshot. 6,176 acknowledged readings were gone.

**Cause.** What a replica has stored since its checkpoint is, after a start, only in its log. It took the snapshot before it had replayed that log, and the snapshot dropped it.

**Fix.** A replica takes no snapshot until it has applied all that it knows to be committed. That needs nothing of the sender, so it works beside 94be405. A skip drops the log too, but the group waits for it. So a replica puts that off only if the leader says that its feeds are damaged, by a flag that 94be405 ignores.
A leader that knows of no damage has sent no hole, so the other replica that backs those entries has them whole.

**Cost.** A returning node gets its snapshot later by the time of its replay.

**Test.** `TestALogIsAppliedBeforeItIsGivenUp`.

The flag at first came from the mender's last look, which may be old, since it takes the shards in turn. It now comes from the feeds (`TestAShardKnowsOfDamageBeforeTheMenderComesToIt`).

The entries that a replica cannot apply by itself have [an entry of their own](snapshot-drops-last-entries.md).
