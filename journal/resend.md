# Stations send again what a backup lacks

**The problem.** A restore brought back the backup, and closed the counters of what a table or topic had stored since. Every other reading since the backup was lost, though it had been acknowledged.
A synchronous archive would close that gap, but costs every answer half a second. The stations already hear every report, so they can keep it.

## Which reports

| option | why not |
|---|---|
| Send the whole hour. | It needs no clock, but sends four times as much as a backup of 15 minutes lacks, ahead of the outage's backlog. |
| Ask by the time at which a report was heard. | Backlog that is acknowledged after the backup may be days old. |
| Ask by age, on the station's monotonic clock. | A reboot loses it, and the new nodes' clocks must agree with the old ones'. |
| Have each backup commit a mark that receipts carry. | A node that is behind acknowledges under the old mark, so stations would have to go back two backups. |
| **Put the node's time of day in receipts.** | Chosen. The backup and the reports are then dated by the same clocks. It costs 7 bytes in one receipt each 5 s. |

Each page of reports also has the name of the last restore. What is owed is a function of that stamp and the request alone, so an agent stores nothing about earlier requests. A second restore, of any backup, needs no special case.

## Where they are kept

Keeping the spool's files for an hour was the least code. But the kernel would then write each to flash: 130 GB a year at an average station. So they stay in memory, in pages of 8 KB, and go to disk only when the cluster falls silent or the agent stops.
They are sent by `client.Station` itself, and not through the spool, so that the simulator's stations do the same and the spool's ids stay in order.

The first version saved all pages in one step, under the spool's lock, and with no limit. On slow flash that would have held up new reports for half a minute, and on a small disk it would have taken their room. It now writes a megabyte at a time, and gives way to the spool.

An hour at 50 reports a second, which is 180,000 lean frames, took 15.2 MB. The agent's peak went from 18.7 to 39.4 MB, and its stop took 0.11 s. Remembering a report takes 80 ns.

## Who gets what

Closing every counter that any store has is right for one table. But a topic that was a second behind that table would miss that second, and a broker's forwarder that was down would miss everything.

| option | why not |
|---|---|
| Each forwarder looks up a doubted reading in its own store. | Kafka has no lookup. PostgreSQL has no index on the counter, and a resent reading's time may be a guess. |
| Close the counters, and list the readings that may be appended once more. | The search and the leader treat a closed counter as done, so a repaired reading would not be repaired again. |
| Leave every counter open, and list all readings. | With only a table, 27 million readings would be made again for nobody, and would count as lost meanwhile. |
| **Leave a counter open if some consumer may lack its reading, and list it with the stores that have it.** | Chosen. A row takes 25 bytes, for at most two days. The reading then carries that set, and each store's forwarder gets only its offset. |

With two stores, that costs a restore about 3 µs for each reading since the backup, or 80 s at 27 million meters (`BenchmarkWitnessing`, on a busy machine). Nearly all of it is misses of the cache.

## Subscriptions

The resent readings lie among live ones. Listing their runs would pass the limit of 1,024 spans within seconds. Listing the whole stretch would replay an hour of live readings, and keeping the cluster shut until the stations were done would delay service, and still miss a late one.
So a sparse span names only the marked readings in a stretch. It is a list of its own, because holders settle whole ranges after a reconnection, those of 0.5 too, and would have dropped these in silence.

A reading is marked if it was heard before the restore. That includes the outage's, which nobody has had. Stations could say when they were last answered, but one that was cut off early says too little, and one of 0.5 says nothing.
The cost is only that those readings need the replay too.

## Not for an accepted loss

The stations' half would serve. But no command reads the table and the topic there, and a shard that has lost every replica has lost its counters. The billing table would get an hour of repeats, to bring back what is usually a few milliseconds.

## What stays of `restore-repeats-unwitnessed`

A program with its own cursors that ignores `in_doubt` has no list to put a doubt on. It must get the reading or lose it.
It gets what it got before: all but those that some store is known to have. With no store named, that is now everything since the backup, where it was only what had been spooled.

It can also wait. Since release 0.7 the Go client asks for every reading in doubt, and ends with `ErrInDoubt` unless its caller heeds them or began after the restore. That also ends such a program's silent misses, and the manual's example now heeds them.
The nodes could refuse every stream that lacks `takes_in_doubt`, which would cover other clients too. That was not built. It would stop the example of 0.6's manual after each restore, and a reader that is not registered would lose all that it had not read within a day.
It would also stop the forwarders of 0.6, which probe the feed with such streams when their cursors have been deleted, and those of 0.5, which get just the right readings today if theirs is the only store.

## Runs

`TestNoAcknowledgedReadingIsLostWithEveryDisk` has four real agents, 500 readings a second, a fifth of them repaired, and seven consumers that stop at different points. One agent is killed before the loss, and one in the outage.
The table and the topic had all 16,630 readings once. With one of three agents of release 0.5, and the table stopped 2 s before the loss, the table lacked 358 of 12,750, and `status` named that station. A forwarder of 0.5 for MQTT went on throughout.

The cluster's simulation restores single shards only, and never starts a cluster from them, so it does not stage this. Seeded property tests cover the memory, the list of stored readings and the sparse spans.

## A store that the restore has not read

With a warning alone, such a table got 700 rows for 500 readings, and another that was behind the named one got only 400 (`TestAStoreThatARestoreHasNotReadGetsEachReadingOnce`).

| option | why not |
|---|---|
| Its forwarder waits, and says why. | The only ways on are repeats or another restore, and live readings wait meanwhile. |
| It looks up each reading in doubt. | Neither store has an index for that, as above. |
| **It lists once what it has stored since the backup, and skips those.** | Chosen. The topology gives each shard's end in the backup, so a table is read by its key, and a topic by time. |

A list with too many of the store's readings does no harm, so its bounds can be loose. One with a reading that the store has since lost would, so it ends with the connection.
It goes by session and counter. So it does not know a reading whose meter's EUI was corrected in between, as `restore` does.
