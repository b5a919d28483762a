# The age of history

## Problem

A segment's age was its file's time against the time of day. A clock that was set 25 hours ahead erased a day's history at once. And only full segments were deleted, so a quiet shard served its reports for good.

## Which clock

| option | finding |
|---|---|
| The process's monotonic clock | It knows nothing of the files that it finds at a start |
| The times in the records | Those are times of day too, and a backlog bears old ones |
| A side file of marks | Two more syncs, and a rebuilt replica would not get it |
| **Marks of the shard's own clock, after the end of each checkpoint and snapshot** | Chosen |

A mark says how long both feeds were at a time, and there is one for each 200th of `--history`. The last release stops reading before them, so they need no new level. Backups leave them out, since its `restore` refuses extra bytes.
Every failure errs towards keeping: records without a mark count as new. A shard's clock stands still between entries if it is restarted, so a quiet leader writes an entry now and then while records are waiting to expire.

Expired records are hidden when a stream begins, and their files go one step later. Hiding them from open streams too would overtake nearly every consumer that starts at the oldest record, in one of its 48 shards.

## Leaving the disk

| option | finding |
|---|---|
| Blank expired records in place | Replicas' blocks would differ, and mending could spread the blanks |
| Skip block numbers | Bisection, snapshots, mending and scrubbing all assume that there is no gap |
| **Fill the segment with empty blocks, at the first entry of each half day** | Chosen. Every replica does the same, and a padded segment packs into a few KB. It needs level 3 |

My first version left those 4 MB of blocks in memory, where the test found the records still readable. The log holds reports too, so a node whose log has not turned over in three hours replaces it, in the way that a new storage key does.
The bound of 20 hours is reasoned: up to 13 for the segment to end, and 6 for the checkpoint after it. Each step has a test, but none runs the whole chain. A node that restarts more often than every six hours may put the log's part off.
