# Counting the readings that never come

**Problem.** A loss showed only as a gap in a counter, and a gap needs a later reading. With 55 of 200 meters stopped, 880 of 4,000 readings never came, and the report said "0 lost".
A utility is judged by the share of expected readings that it collects. The budget for knowing that share was 3% more CPU and 8 bytes a session, at 27M meters.

[accounts.md](accounts.md#what-no-gap-shows-yet) had rejected learning each meter's period. Being told it is different: the interval is one of a few values, so it lives in the settings that sessions share, and costs a session nothing.

## Where the overdue readings are counted

| option | why not, or why |
|---|---|
| Expected = meters x time / interval, less the delivered | No state for each meter. But alarms and daily logs hide outages elsewhere, and nobody can be listed |
| A timer or a sweep in the state machine books each missed reading | Entries in the log for readings that did not happen: 30,000 a second in a blackout, when the cluster should be idle |
| Each reading pays off one interval of debt | An alarm in June would pay for an outage in March |
| Store when each meter was last heard. Work out what it owes when asked, and book that once, when it returns or its session ends | Chosen. A silent meter costs nothing until someone looks, and the answer is exact at any moment |

The 8 bytes are the time in quarters of a second (4), the number of the last station (2), and two flags with a small count (2). Whole seconds were too coarse: at an interval of 2 s, rounding alone made a reading look missed.
They are in a table of their own that exists only once an interval is set, because 8 more bytes in every row are 216 MB of a node whether or not anyone uses them. A second station did not fit.

## Keeping a day's figures still

A gap had always been booked on the day and station of the reading that showed it. With that, last week's 672 overdue readings would jump to today when the meter came back, and a saved report would be wrong.
So for a meter with an interval, both its gap and its silence are shared out over the days on which they were due, at the station that last heard it. A property test draws lost, skipped and late readings,
elections, and four ways for a session to end, and compares each day with the slots that have no reading.

Two things would have been counted twice: counters that `sync` passes while the meter is silent, and readings that a restore learns of. Both now move the meter's time on by as many intervals.

A meter that was never heard is overdue from its import on, since a wrong key must show. But that is not booked when its first reading comes: lists are imported weeks before meters are fitted.

Left inexact: a rejoin that reaches Reweave late books the old session's silence up to that moment, although the new session's kept frames then fill it. They are in another shard, which has nothing to take back from.

## Thirteen months by station

| option | size on a node, at 1,800 stations | |
|---|---|---|
| Let each shard keep 400 days | 2.2 GB of memory | No |
| The same, packed as varints | About 0.5 GB of memory, by estimate | No |
| Sum each day over the shards, and store the sum in one shard | About 32 MB, replicated | A new command, a new part of the image, and a cross-shard step that must survive failover |
| Every node asks for the sum, and keeps it in a file | About 32 MB of disk | Chosen. Nothing is replicated by the log, and any node's copy will do |

Shards keep at least six days apart, and every hour a node sums again each of those whose total has changed.
At first it stopped once a day was four days old, and a test that raced a backlog against it showed the day frozen half counted. A node that lacks a day takes it from a peer, and backups carry the files.
If no node runs this release for long enough that a day is merged unsummed, a report says from which day its stations start.

## Cost

A benchmark of one shard was run with and without intervals. On a machine that others were loading, five pairs gave 2,201 to 2,721 ns a report without and 2,431 to 2,909 with: 8% more of a shard's own work
on average, but within the noise. So the figure below is from `perf` on three nodes instead, with 9M meters that all had an interval, and 10,000 readings a second.

| part | share of the nodes' CPU |
|---|---|
| Setting a reading's time and station | 0.3% |
| Fetching the row ahead, taken as a quarter of all such fetching | At most 0.6% |
| The survey for `status` and the metrics | 0.5% |
| Checkpoints, taken as a tenth of theirs | At most 0.4% |

That is under 2%. It is an attribution, and not a comparison of two runs. The survey first took 2.2% by itself: it read a fixed 8,192 rows five times a second whatever the fleet's size,
and divided for each. It now goes round in 15 s, and compares raw ticks.

Later, `BenchmarkSaturated` was built with and without an interval on every meter, and the two shared one core, so that both met the same disturbances. Its shards have the size that 27M meters give.
In five pairs, intervals added 126, 163, 60, 152 and 77 ns to the work of all three replicas on a report. That is about 1% of a saturated cluster's CPU and half as much of a normal day's, and leaves out the survey and the checkpoints.

For the commands, 27M meters were imported into three nodes on one machine, a hundredth of them with an interval of a minute and the rest of a day, and none sent. The load average was over 100 on 16 cores.

| three runs | counting the silent by listing every session, one shard at a time (21M meters) | now (27M) |
|---|---|---|
| `report` | 11.3, 11.9, 11.7 s | 1.1, 0.5, 0.5 s, since the count comes with the accounts |
| `meters export --silent` | 11.8, 13.7, 12.3 s | 10.5, 7.3, 7.2 s for 270,000 rows, with six shards at once |

The list still visits every session, in the order of a hash, which is what keeps it exact while rows move.
