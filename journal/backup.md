# Losing the site

The manual said to keep the authority and the meter list. But `cluster init` always made a new authority, so 1,800
gateways needed new credentials, and the PostgreSQL forwarder refused another cluster's offsets.

## What to copy

Only the last was built.

| option | why not |
|---|---|
| The data directories | Not consistent while running, three times the size, and tied to node ids |
| A list of sessions, put back through the API | Loses windows, gaps, tombstones and kept frames. It needs an admin call that returns keys |
| Each shard's snapshot, as a new replica gets it | Chosen. It is versioned and tested already, and new state is in it with no further work |

Snapshots go only to nodes, so `backup` issues itself a node's credential, in memory. That needs the authority,
whose holder could always read keys. Shards are copied at different moments, so a re-key can be caught halfway. The import
after a restore puts that meter again.

## Counters that a backup reopens

Offsets were the easy half: the new groups start in a new lineage, and so fork as after an accepted loss. But every counter
used since the backup is open again, and a station that was cut off still has its copies of those frames.

| option | why not |
|---|---|
| Skip each counter ahead by a guess | Closes the very counters that the spools hold |
| The forwarder looks for each reading in the table | An index that old tables lack, a cost for ever, and no help to other consumers |
| `restore` reads the table's rows past the backup, and closes their counters | Chosen. One range of the primary key for each shard |

A meter that joined after the backup has no row to mark. It gets the row of an ended session, with no keys, which a
later import revives. `restore` refuses to run without the table unless told to accept repeats.

## Kafka as a witness

A topic is divided by meter, and a restore goes by shard. One pass of the topic for each shard would read it 48 times, and a day of 27M meters in memory
would take 60 GB. So one pass sorts the readings into a file for each shard. It starts ten minutes before the backup's time, by the forwarder's clock. That clock is
not trusted: the cursors say how many readings each shard must have, and a restore that finds fewer stops. It writes nothing to Kafka, so a rehearsal fences no forwarder.

The table had no such count, though its owner may delete rows. One that is emptied as it is billed passed for a witness, and closed nothing. Both are now counted by one rule.
A shortfall had also left only the choice of no witness at all, so `--accept-repeats` now goes with one, and closes what it has. Where offsets jump, nothing can be counted.

## Details

- **A second restore from one backup.** The table's cursors are then of an era that the backup never saw. A fork of no
  length at the cursor joins the two.
- **Old nodes.** With the same ids, one that came back could vote. They are removed, and new ids start at the next hundred.
- **The log must begin after the first checkpoint**, or a node with an empty disk would replay it onto an empty shard.
- **Subscriptions.** All that one had not confirmed may have been sent since, so it is put in doubt.

## Measured

2M meters in four shards, each about the size of one of 27M meters' 48, on a busy shared machine, once:

| | time | peak resident |
|---|---|---|
| `backup`, at 15,000 readings a second; 144 MB | 9.5 s | 551 MB |
| `restore` to three nodes, with no table | 8.5 s | 555 MB |

256 MB of each peak is scrypt's. The load's audit found nothing wrong or repeated. Its acknowledgements took 870 ms at the 99th
percentile, and no run without a backup was made to compare. 27M meters, and a table hours ahead, were not tried.
