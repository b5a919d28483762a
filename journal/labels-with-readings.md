# External ids and tags with every reading

## The problem

A utility bills by serial number and reports by district, and its table had only EUIs. External ids lay in the cold archive of each meter's home, which its EUI chooses. A reading lies in the shard that its address chooses. So the two meet nowhere, and the only way to read an id was a command through the log.

The limits were these: nothing more in `Apply` or in a feed's record for each reading, no forwarder over a tenth slower at 27 million meters, and an erasure must cover it all.

## Options

| where the join happens | why it lost |
|---|---|
| In `Apply`, from a copy beside the session | Every reading would pay on three replicas, whether or not anybody asks, and every join would have to carry the label to another shard. |
| In the forwarder, from a copy of all labels | Each forwarder and standby would load hundreds of megabytes at its start, and need a feed of changes. No erasure could reach a copy on its disk. |
| In the forwarder, by a call for each group of readings | It adds a round trip to each group, and a hook in five places. `tail` confirms batch by batch, so it would make a call for every 130 readings. |
| **In the node, as it sends a batch** | Chosen. One flag serves every reader, and a replay too. The look-up runs beside the forwarder's own work. |

Only the last was built, so there are no figures for the others.

## How it works

Tags share the id's record, so a shard's rules did not change, one read gives both, and one deletion erases both. Only the registry knows the form, and it refuses tags below level 7, where a node would take them for a part of the id.

A stream with `with_labels` notes each record's meter, looks them up, and appends a field to the encoded records. The node asks its own replica of a home, or else the leader, and then any replica that is behind. If none answers, the readings wait, since a row with no id may never be billed. A fleet with no labels never waits.

The look-up takes a read lock on the cold store, and does not visit the shard's goroutine. A batch has meters of every home, so visits would cost the square of the number of shards.

## The wrong guess: the disk would do

I expected about 3 µs for a label from the page cache. The first build cost the nodes about 8, even at a million meters: a batch of 130 readings opens every run of twelve archives, and reads and checks 4 KB from each for each meter. With nodes, forwarder and target on two cores, Kafka's backlog of 300,000 took 5.2, 6.2 and 5.2 s, against 3.2, 4.3 and 4.2 s without labels.

So a replica that has read 4,096 labels from its archive packs them all into memory, in spare time. Groups of 16 store each EUI and id against the one before, and tags as a number in a table of sets. `BenchmarkLabelIndex` has one shard's share of 27 million: 12.1 bytes a meter with ids in no order, and 0.75 µs a search. That is 330 MB on a node that has every shard. Changes lie in a map beside it. A purge drops the index, so an erased label leaves memory when it leaves the disk.

## What it costs

Each figure is the seconds for a backlog of 300,000 readings. The forwarders ran in turn with those from before this change, which ask for no labels, on the same nodes. Nodes, forwarder and target shared two cores of a busy machine.

| target | 1M meters, with the index | before | 6M meters, with JSON written directly too | before |
|---|---|---|---|---|
| PostgreSQL | 6.1, 6.2, 5.8 | 4.6, 5.3, 5.5 | 6.8, 5.9, 5.9 | 5.8, 5.7, 5.3 |
| Kafka | 3.1, 3.0, 2.9 | 2.7, 2.3, 2.6 | 2.3, 2.6, 2.7 | 2.7, 2.9, 2.7 |
| MQTT | 6.8, 8.3, 8.2 | 7.3, 8.5, 7.6 | 6.7, 6.2, 6.1 | 7.4, 6.3, 6.0 |
| HTTP | 10.3, 9.5 | 9.1 | 8.1, 8.2, 7.7 | 8.7, 7.8, 8.5 |

- The index alone took the nodes' extra CPU from about 8 µs a reading to 2 or 3.
- The JSON marshaller was the largest part of three forwarders' work. Appending directly took Kafka's own CPU from 3.7 s to 2.5, which pays for the labels.
- PostgreSQL has no such saving, since one backend's inserts set its pace, and its rows are wider. It is 4% slower by the middle runs and 11% by the mean, so it is at the limit of a tenth and not clearly inside it.
- A forwarder takes 20 to 100 MB more, for the labels of the readings that it has read ahead. That did not grow from 1 to 6 million meters.
- `meters export` pays for a look-up of each meter: 6 s at 1 million and 38 s at 6 million.

## At 27 million

`BenchmarkTools` ran on one rented machine of 24 cores, with a million readings. Each forwarder ran three times, in turn with 0.7's, on the same nodes. The figures are seconds.

| target | with labels | 0.7 | ratio of medians |
|---|---|---|---|
| PostgreSQL | 13.0, 14.8, 14.0 | 12.5, 11.2, 12.6 | **1.12** |
| Kafka | 2.2, 2.0, 1.8 | 2.2, 1.9, 2.3 | 0.91 |
| MQTT | 14.7, 13.9, 13.1 | 14.8, 13.9, 13.4 | 1.00 |
| HTTP | 10.0, 9.3, 9.1 | 10.6, 10.1, 10.1 | 0.92 |
| Network server | 13.5, 11.4, 15.0 | 12.9, 12.1, 17.3 | 1.04 |

**PostgreSQL misses the limit of a tenth.** I guessed that the tags' JSON, which is made inside the transaction while the backend waits, was the cause. Making it during the `COPY` gave 11.5, 12.3 and 13.2 against 10.5, 9.8 and 12.4, which is no better, so that is not in the product.
The forwarder's own CPU is 0.8 s more for a million rows. What is left is probably the backend's, which stores three more columns and parses one as `jsonb`. That was not profiled.

Each command ran once, on meters with an external id and two tags.

| command | 1M meters, s | 27M meters, s | its memory at 27M, MB |
|---|---|---|---|
| `meters import` | 5.6 | 96 | 1,696 |
| `backup` | 2.4 | 27 | 576 |
| `restore` | 7.1 | Not run, for lack of disk | |
| `meters export`, and with `--json` | 1.3, 1.7 | 27, 34 | 282 |
| `report --read-within 3`, and with `--postgres` | Not run, 2.3 | 28, 34 | 1,389 |
| `worklist` | 0.15 | 1.4 | 46 |
| `alarms list`, `status`, `report` | 0.05 | 0.05 | 42 |
| `meters show` by external id | 0.3 | 0.3 | 42 |
| The first `tail` of a million readings | 4.6 | 16 | 143 |

The first reader that asks for labels has every node build its index, which took 80 s of their CPU in all. Later readers do not.
