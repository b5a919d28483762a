# A large erasure of meters with external ids never ends, if its record takes seconds while other meters join

**Found** by a model, as a tester of the fixes for 0.7. The fix of [`erase-by-id-cannot-be-repeated`](erase-by-id-cannot-be-repeated.md) had caused it, so no release has it.

**What it takes.** Backups are scheduled, over 4,096 meters are being changed, and other calls come meanwhile. A node is down or the backups' place is slow, so that the wait for the first record takes about four seconds.

**How it showed.** Each of 11 attempts was refused as out of date, and `meters erase` failed after a minute. The readings were erased, but the external ids stayed. Release 0.6 took five seconds. With a node down, each such call also took three seconds more than the manual says.

**Cause.** The call waited for the replicas and the scheduler between two of its steps. A leader remembers changes only for twice as long as calls are taking, and saw no step in that time.

**Fix.** The call checks its erasure every half second while it waits, which costs a commit in each shard. Only its last record waits for the replicas, which is enough for a restore.

**Tests.** `registry.TestALargeErasuresTicketOutlastsTheWaitForItsRecord`. The tester's script is `TestFinds/slow-record-restarts-an-erasure` in `experiments/finds`.
