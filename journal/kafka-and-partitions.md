# Kafka, partitioned tables, and pods that start empty

## Where Kafka's cursors go

| option | why not, or why |
|---|---|
| A named subscription, as for MQTT | Leaves readings in doubt, which transactions can avoid |
| Consumer-group offsets in the transaction | They are keyed by topic partitions, which shards are not, and expire after a week |
| Read back the last record of each partition | Retention deletes them, and a quiet shard has none |
| A compacted topic, written in the transaction (chosen) | The same shape as the PostgreSQL cursors, so both targets share one runner, `forward.RunStore` |

A new connection must know where the cursors' topic ends. The end offset lies past a commit marker that a consumer never
sees, so it commits a record of its own, and reads up to that. That commit also proves that the old producer is fenced.

With `--share`, two splits would give one shard two transactional ids, and neither would fence the other. So it is refused.

New topics first took the brokers' default of replicas. On a stock broker that is one, and the forwarder confirms what Kafka has committed, so one lost disk
would have lost readings for good. They now get up to three, of which all but one must have each write.

Neither Debian nor conda-forge has a broker. The test kills the forwarder between its writes and its commit, refuses a
commit, and wakes a frozen forwarder after another has taken over.

## Partitions

A default partition would spare the forwarder any DDL, but rows in it block the later creation of their day. So the forwarder
makes none. `ATTACH PARTITION` takes a weaker lock than
`CREATE TABLE … PARTITION OF`, which would wait behind an analyst's query at midnight. Names have two digits of the year,
because a table's name could already be 55 of PostgreSQL's 63 bytes.

The forwarder first looked for a partition by its name, and remembered the days that it had seen. An owner's monthly partition, or a detached one, then stopped
all storage. Any memory of partitions can go stale, so it now keeps none: it inserts, and reads the bounds from the catalog only when a row finds no place. That costs one refused
transaction a day.

New columns are added by comparing the table with one list, and not by numbered steps, so that the next one is a single line. The version stays at 2, since an earlier forwarder names its
columns and still works. `ALTER TABLE` needs the owner's rights and a lock that every later query queues behind. So it gives up after a second, and storage goes on without the columns.

`inserted_at` is the time of the statement and not of the transaction. With two forwarders, the one that began first may get the cursors' lock second, and a job that had seen the later time would miss its rows.

## A least segment size

Confluent Cloud refuses `segment.bytes` under 50 MiB, as its users report. Dropping the setting at once would leave the broker's default, which on a stock broker is 1 GiB for every start to read. So the forwarder tries 4 MiB, then 64 MiB, and only then none.

## A StatefulSet

An empty disk must never found a cluster, or three lost volumes would silently start offsets again. Letting nodes found one
when all are empty has that fault, and a race: the second node sees the first one's topology and joins as empty. So the first
state still comes from `cluster init`, in a secret. Using it late is no worse than one old disk, which the protocol bears, but
two would be; the script therefore ignores it after a day.
