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

A default partition would spare the forwarder any DDL, but rows in it block the later creation of their day. So there is
none, and a missing day is an error that reconnects and makes it. `ATTACH PARTITION` takes a weaker lock than
`CREATE TABLE … PARTITION OF`, which would wait behind an analyst's query at midnight. Names have two digits of the year,
because a table's name could already be 55 of PostgreSQL's 63 bytes.

## A StatefulSet

An empty disk must never found a cluster, or three lost volumes would silently start offsets again. Letting nodes found one
when all are empty has that fault, and a race: the second node sees the first one's topology and joins as empty. So the first
state still comes from `cluster init`, in a secret. Using it late is no worse than one old disk, which the protocol bears, but
two would be; the script therefore ignores it after a day.
