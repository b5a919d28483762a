# More seeds for release 0.6

These sweeps of the whole-node simulation follow [the first ones](seeds-of-release-0.6.md).

| commit | single | overlapping | `two` of five replicas | failed |
|---|---|---|---|---|
| 3315c11d | 1,800 | 1,800 | 3,600 | 3 |
| 2ef0d039 | 3,200 | 3,200 | 6,400 | 4 |

Those are the 10,000 seeds from 87100000 with three replicas, each in one of the two kinds, and the 10,000 from 87000000 with five.

## Failures

Each seed passes on its own commit with its fix applied.

| commit | test | seed | cause |
|---|---|---|---|
| 3315c11d | overlapping | 87102706 | One meter that counted again [spent what other meters' late frames needed](../bugs/one-address-drains-old-counters.md). The fix changes the run before the failure, so its staged test is the better evidence. |
| 3315c11d | `two` | 87000446 | The harness called a shard stuck that searched at its full rate. See below. |
| 3315c11d | single | 87103334 | The same. |
| 2ef0d039 | `two` | 87004634 | The same. |
| 2ef0d039 | single | 87105374 | The same. |
| 2ef0d039 | `two` | 87005973 | A stalled backup let a log fill its disk, and the node did not recover. The harness lacked the service's guard. See below. |
| 2ef0d039 | `two` | 87008730 | An erased meter got a reading that was rebuilt from an earlier copy. See below. |

### Shards that were called stuck

After a leap, the harness gave a shard about 20 s to try the keys from before it. In these runs the operator went on changing sessions, and each change rightly began the far searches at its address again.
87103334 was also among the one run in a hundred whose searches have their full length, which is 32 times the others'. Each leader searched at its full rate, and caught up once it was given the time.

The first mend counted the 20 s from the last put at an owed address. That was a wrong guess: the two seeds of 2ef0d039 then broke its other limit, of 5 s for one try.

Now a shard may pass the limit while its leader gives the kept frames all the work that it may. But such a run does not end until every shard has caught up, which must take under 160 s once the traffic has stopped.
The shard's invariants also say now that frames age by the oldest stamp that is due.

| planted bug | single-fault seeds that the old check failed | and the new one |
|---|---|---|
| The oldest stamp is never cleared. | 11 of 80, in the first sweeps | 40 of 40 |
| The leader never says how far it has come. | 4 of 40 | 4 of 40, two of them later in the run |

The first trace also led to a bug of the product, in which [an endless search stopped all expiry](../bugs/endless-search-stops-expiry.md). The two seeds of 3315c11d pass the new check without that fix.

### 87005973

A backup stalled on node 2 for some seconds, in which that node's log grew to 13.6 MB on a disk of 16 MB. The harness calls `Export` directly, so it lacks the service's watch, which [ends such a backup](../bugs/slow-backup-grows-log.md) at an eighth of the disk.
With `WatchLog` polled in the harness's slow link the seed passes, but its run differs from the backup's first second on. It would also end many backups of the runs with a small log, before they were checked. So the link now ends its stall once half of the disk has filled. The seed then has the same faults, restores its backup, and passes.

The rest may be a fault of the product. Once the backup had ended, each checkpoint failed for lack of room for the tables, so the log was never trimmed. The node had its reserve of 1 MB and a spare of about 0.36 MB, and its stored tables took 0.26 MB.
The likely cause, which is not proven, is that the spare is sized by the stored tables, which the tables in memory outgrow while no checkpoint is made. The reserve is a sixteenth of the disk, up to 1 GB. The other four replicas were not waiting.
It was later [traced and mended](../bugs/tables-outgrow-the-spare.md).

### 87008730

A lone damaged copy came at 5 s, and a second pass read it from history at about 12.6 s. Its meter was erased from 14.0 to 17.4 s, the clocks leapt by a week at 17.8 s, and the meter was imported again at 22.3 s. The reading was then delivered. No pass read the copy after the erasure.

The round offered the copy again after the leap. [That is mended](../bugs/suspended-pass-undoes-erasure.md).

## After the epochs of erasures

On a593625b, 10,490 whole-node runs passed, and none failed. They were 3,950 of single faults from seed 93000000, 4,050 of overlapping faults from 93100000, and three kinds of run with five replicas for each of 830 seeds from 93200000.
The replicas' `TestRandomFaults` passed 10,000 seeds from 94000000 on the same commit.
