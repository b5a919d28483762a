# External ids, and settings without keys

## The problem

A support desk knows a meter by its serial number, and Reweave knew only EUIs. With 27 million meters, an id of 12 bytes and an index to it would add about 1 GB to tables that the main job keeps in memory, for a question that is asked a few times a minute.
The id must also outlast splits, snapshots and backups, and leave the disks when its meter is erased.

## Options

| where | why it lost |
|---|---|
| A column of the directory's table | It is in memory, and has no fixed length. |
| A database of its own on each node | It would need its own replication, repair, splitting, backup and erasure. |
| A file beside the dashboard | Erasure could not reach it, and every desk would need a copy. |
| **Two more kinds of record in the cold archive** | Chosen. That archive is sorted, on disk, replicated, mended, divided, backed up and purged already. |

These were weighed and not built, so there are no figures for the losers.

## How it works

A meter's home has its id. The shard of the id's 32-bit hash has a note that the meter bears that hash. To find a meter, the registry reads the notes, and then checks each candidate's id at its home. So a stale note or a shared hash never gives a wrong meter.

- The steps are: read the old id, drop its note, write the new id, add its note. Wherever a call stops, a note exists only for the id that the home has, so an erasure finds it. Adding the note first would leave an erased meter's EUI behind.
- The note is written even if the id has not changed. Otherwise an import could not mend a call that stopped before its last step, or a restore whose shards were copied at different moments. Reading the note first would cost a random read for each meter, and writing it costs none.
- Such a restore can also leave a note whose id is gone. It has the EUI and the hash, and at first no erasure reached it. Its shard now has each note under a hash of the EUI too, and an erasure asks every shard for those. That costs 19 bytes for each id, or 0.5 GB at 27 million.
  To have the restore drop such notes would take a second pass, and would miss those of an accepted loss. To scan the archives at each erasure would read gigabytes.
- An id's record is keyed by its EUI without the last byte, and not by a hash. A list in the order of its EUIs then reads each block once.
- Ids are not forced to be unique, which would take a transaction across two shards. A list that repeats one is refused, and a name that two meters share is refused when it is used. Choosing the live one of the two was rejected, since `meters erase` would then erase the wrong customer.
- Only `external_id` is read without being asked for. The Things Stack's exports have `serial_number`, often empty or repeated, and reading that would have made lists bad that release 0.5 takes.

`meters set` uses the command by which pending sessions already followed their meter's settings, with a flag that leaves out their guard. A property test compares it with a put of the same settings.

## What trying it showed

- Lists saved in other ways gave two silent misreads: a no-break space inside an id, and `1234567.0` for a number. The first is now read as a space, and the second refused.
- A list whose ids were under another column's name set nothing, and said that it had set every meter. It is now refused.
- `meters erase` of a serial number with 16 digits erased an EUI that nobody had, and succeeded. It now refuses a name that could be either.
- A backup had an erased id until the shard's next spill, up to 12 hours later. It now leaves out whatever has been deleted in memory, which covers cold keys too.

The figures are in docs/meters.md. At 27 million meters the archive took 1.3 GB on each node, before each note had its second record.
