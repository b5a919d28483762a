# Fine print of formats and history

These rules still hold, but few readers need them. They stand here as the manual had them, without its links.

## Epochs

An **epoch** lasts until the next erasure, or until keys pass to another meter. All shards number them alike. A report keeps the epoch in which its shard took it in, so the shard that verifies its frame knows which erasures it precedes.
Epoch 0 stands for none. An erasure or a frame that has none is dated by times alone.

| where | how it is stored |
|---|---|
| A repaired frame's entry, or a step that keeps or offers a frame | The top bit of its code says that an epoch and a time follow (`core/shard/entry/came.go`). |
| A shard's head | Section 21 has each listed erasure's epoch. An epoch that ends in another way is listed as an erasure of EUI 0. The section is absent until one has ended (`core/shard/erased/epochs.go`). |
| A verdict | A bit of its reason says that its report came after the erasures before it (`core/shard/record/verdict.go`). |
| The record of an erasure, beside the backups | The field `epoch` lets a restore end the same one (`control/backup.proto`). |

## The golden files

The tests use `firmware/vectors*.txt` and the `testdata` of those packages. That has schemas, messages, snapshots, spools, backups of both kinds, the tools' files, a risk budget with appeals and a pardon, and shards' logs with hashes of what they gave.
It also has the disks of killed clusters. One has split its shard, one has a gap in a log, and one has just been restored, and awaits the reports that its agent remembers.
The disks and backups from before 0.7 go through the migration, which is built from the history, so those tests are skipped in a clone that lacks it.
The shards that 0.7 makes of the older logs are frozen too, by `experiments/shardlogs/raise.sh`.
Never rewrite these files. The keys in them are public test keys. They cover the search's messages only as far as their protobuf fields. The integration tests of `forward` also start from the earlier releases' PostgreSQL tables.

## Traces and models

Some readings have no history: a new meter's first, and anything on ports 0 and 226, which use the network key. A `plain` meter has traces for the lengths that it sends, whether they are registered or not.
A meter that joins again keeps its trace, unless its new session is imported with no counter, or with one above 1,024. If it sends readings of several lengths, it keeps only one trace.

- No meter counts for more than twice the median meter, so a talkative one cannot take over its type's model.
- The first 960 types have models of their own. Later types share those of the meters with no type.

## Backlogs

| where a frame lies | how it is predicted | how its counter is found |
|---|---|---|
| Just above a bookmark | From that, as a live reading is. | It follows the bookmark's. |
| Anywhere else behind the meter's next counter | From the nearest trace, forwards or backwards. | A late copy is compared with the last 128 counters. That grows, up to 2,048, with the copy's age and with how far back the shard's other late readings lie. |
| Far ahead, after a gap | From the meter's trace. | The other meters' clean frames show how far the counters have run. A meter that has been silent for 8 hours also gets one counter for each 10 minutes of that, up to 2,048. |

A node learns separate models for long gaps and for predicting backwards, from the first few hundred clean frames of each kind. If many meters return with the same gap, it also enters all the others in the sender index at that gap.

Each replica makes its own bookmarks, so a new leader has them. They are not saved, so a node that restarts, and the children of a split, make each again at the meter's next reading in the backlog.

- A bookmark lasts two minutes for each open counter above it, up to 12 hours. If a backlog has made it, it lasts an hour more, for the second pass.
- A meter that passes only one or two counters gets a bookmark only while its shard is receiving a backlog.
- A shard keeps at most five bookmarks for every four sessions, and 4,096 more. Meters whose readings cannot be predicted get none.
- While over a sixteenth of the meters have one, the sender index is twice as large.
