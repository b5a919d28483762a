# Where a meter's history lives

**Problem.** `sim score` recovers 99% of `spread` frames in a storm when it is handed each meter's last reading. A cluster
must hold those readings for 27M meters in 6.5 GB, keep them through faults, get them to the search without delaying an
acknowledgement, and find the sender of a copy that lies in the wrong shard.

## Traces

| option | result |
|---|---|
| Only on the leader, in memory | A kill would cost a third of the fleet its history for a whole reporting period. Not built |
| Rebuilt from the reading feed at start | The feed is trimmed once consumers confirm, and a daily log is a day old. Not built |
| Saved only with whole copies of the tables | Up to 25 minutes stale after a restart, so one or two readings behind. Not built |
| A table in the shard's state, in every image (chosen) | It moves with the shard, and needs no protocol of its own. It costs 69 bytes of ledger for each reading |

Nothing in the log or the feeds depends on a trace, so a later release may change them freely. What history expected is
sent in the log entry for that reason, and not worked out again by each replica.

The first version (321312c) had one keyed table for each reading length: 68 bytes a row and 5 to 7 of index. A node then
peaked at 6.80 GB. The heap profile showed 245 MB of keys and index, and 215 MB in the unused ends of tables that grew by
doubling. So one table is now indexed by session row, tables grow by a fiftieth, and keyed tables serve only long readings
and second formats. The price is that a fleet with few updated meters pays 65 bytes for every meter.

Later a node peaked at 8.2 GB with 6.0 live. The collector's headroom had been made five times the scannable heap, for surges,
and an ordinary storm has 250 MB of that. Counting only what exceeds it gave 6.83 GB, all reached while history was loading: the
runtime keeps a tenth more than its goal, and tables that grow leave holes. A large node now also sets a memory limit just above
its goal, and the index is three quarters full where it was two thirds.

That gave 6.52 GB, now reached in the storm, over 5.93 live at rest. Sampling the collector's goal showed it running away from the
heap between two collections: 1,957, 2,233, 2,474, 2,767 and 3,034 MB with 930 live. The runtime's `/gc/scan/heap` counts what
was allocated since the last collection too, so each byte of garbage bought five more of headroom. It is now read only just after a collection, and the
least headroom is 192 MB where it was 256. What is live is nearly all the fleet's: 87 bytes of session, 65 of trace, 18 of sender index,
16 of listing, 11 of table indexes and 8 of digests, or 205 a meter. The largest fixed part is 130 MB of feed blocks that wait to be packed.
Tables outside the Go heap were considered again, and would save about 100 MB for the risk of a freed row being read. Not built.

Six runs on an idle machine still peaked at 6.52 to 6.55 GB. I took that for the storm again, and cut the headroom to 128 MB, which gave 6.46. The samples of that run showed the storm
at 6.24, and the peak in one moment of loading: the sender index grew by powers of eight, so its last leap was from 16.8M meters to 27M, with both tables in memory.
Its sizes are now eighths of the fleet. With the headroom back at 192 MB, one run peaked at 6.33 GB and recovered 94.0%.

## Models and the index are the node's, not the shard's

A shard sees a 48th of a type's readings, and a pilot of 500 meters would never teach 48 models. Fitting takes 0.15 s, and
entering a reading in the index 2 to 4 µs, so neither may run in `Apply`. Shards queue lessons, and a historian takes them.
A full queue drops the lesson and schedules a walk over the traces, which is also how a restart refills the index.

A node saves its models each minute, and asks two peers for theirs at start. Sending them in snapshots was the other way,
but a node takes 48 snapshots and needs one copy.

**A wrong guess.** The first run at 27M gave 97.2% where `score` gave 99.1, and I suspected the search's memory limit. No
search had been dropped. A second run on the same cluster gave 99.0%. The index had been resized when 16.8M meters had
history, and was still being refilled when the storm began. It now takes its full size early, the historian may use half
the cores, and `sim run` waits for `history_indexing` to clear, since no real fleet sends 54M readings in 70 s.

## Finding the sender

A copy comes to the search with the senders at the address that it shows. If none fits, it is looked up in the index, and
*the copy goes to the meter's shard*. Fetching the meter's trace and key to the copy was the alternative. Sending the copy
keeps keys where they are, and puts it beside any sibling whose address survived.

On three nodes each index covers the fleet. On more, or while an index is being refilled, a copy that is still unexplained
after 400 ms is sent to every node. Sending at once would broadcast every damaged copy of an unpredictable meter. The cost
grows with the square of the cluster; placing index entries by fingerprint would not, but would send four messages for each
delivered reading.

`TestHistoryOutlastsFaults` sends history once, and then plays storms on meters that have been silent since (`spread`,
built-in water, about 5,000 lost transmissions each, so ±0.2):

| after | recovered |
|---|---|
| No fault | 98.5% |
| A kill in mid-storm | 98.6% |
| A rolling restart | 98.3% |
| Each disk rebuilt in turn | 98.4% |
| Shards moved to two more nodes | 98.3% |

## What a station can learn

A receipt is sent when the report is stored, before any search, and I took that to be enough. The independent check showed
otherwise. A repaired copy freed its place at once, so a station could offer 200 spoilt copies, fill the shard with noise, and
count: 2,680 were taken if the readings were as predicted, and 2,480 if not. That is one exact bit for each frame, with no key.

Every damaged copy now counts against the room for 4 s, even one that a recent frame explains on arrival, since that frame may
have been rebuilt. Charging only the station's own share would have left the leak to four stations together. The cost is that
the limit is on damaged reports and not on those that wait: about twice as many, which a 16 GB node has room for ten times over.
