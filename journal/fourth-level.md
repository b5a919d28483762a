# The fourth level of formats

Every changed rule of a shard since 94be405 is in one level, since more levels would multiply the mixed states to test. The level was added empty, before any of its rules.

The code had used "final" both for "at least level 3" and for "the newest level". Raising the constant alone would have turned off encryption, erasure and splits in every cluster of level 3.
So each feature now names the level that it needs, a leader is given its cluster's level as a number, and a cluster goes from 2 to 4 in one entry. The simulation starts 15% of its runs at level 3, and 20% at level 2.

The mesh has a new name, `reweave-peer/4`, contrary to [upgrade-levels](upgrade-levels.md). Without it, 94be405 on an old directory could meet a new entry before it had heard of the new topology.
The name `reweave-peer/1` is gone, since a rolling upgrade is owed only from 94be405.

`TestUpgrade` now starts from 94be405. On an empty directory that release asks for the topology and exits, so the refusal by its peers is tested on an old copy of a directory.
The test of readers that know no splits still runs d50e014's program.

## Every change of levels 3 and 4

Level 3 makes these changes.

| what | the change |
|---|---|
| Entries | One step lists the frames that waited at an address, and another says which child of a split gets each kept frame. Commands suspend a session, erase a meter and split a shard, a meter may have an interval, and a frame may have the profile `full`. |
| The rules for applying entries | A kept frame is removed only when its counter has a reading. A clean frame that meets the end of its session is kept. A session that is added again keeps its open counters. |
| A shard's checkpoints | They also hold the totals of kept frames, the erased meters, the expected readings, the range of hashes that a child of a split has, a sealed shard's children, and the kept frames' sides once a split has been asked for. |
| The topology | It gives each shard's state, range, parent and children. A child's number comes after the metadata group's, which is stored from the first split on. |
| A session's row | It also says which profile the meter was last heard in, and whether the session is suspended. |
| A reading's record | It has a fingerprint of the AppSKey that decrypted it. |
| The log, checkpoints and tables | They are encrypted. |
| Replication | A leader may send the message `Skip`, after which the follower's records name the end of its gap. |

Level 4 makes these changes.

| what | the change |
|---|---|
| Twins and disabled meters | A session that is in use is stored beside its twin, and no timer ends either. A removal may keep the rows of current sessions for good, and the keys of live ones in a table, from which a command brings them back as replaced. Such a removal also compares their AppSKeys, and ends a twin only once its conflict is over. A put of the removed twin brings it back. |
| Lost histories | A new consumer counts as sent all from before the last fork or restore, whose position a checkpoint has. The readings after a fork are held, through any later fork, until a command ends that, and a checkpoint has the hold too. A cursor from before the era of a feed's first record counts as its start. A split may begin its children in a later era than their parent's. A holder whose claim was lost may resume or release, and its confirmations list what is unconfirmed before its start. A registration can bring back the names that a shard has lost. The topology can regain a lost split, and then has unused numbers. |
| Consumers | Checkpoints say whether each has yet to be registered in every shard, and whether it has confirmed anything. A holder that reconnects may keep what it was sent, which then does not become in doubt. |
| Counters | A third table has a ring for each session, with a bit for each counter just below its window. A gap is kept until its counters are seven days old. A removed meter's row stays that long if it has unused counters. A row knows the frames with counters 0 and 1 by their payloads, and a small counter shows a restart only if it was heard late. |
| Accounts | A table has each session's lowest delivered counter and its latest rescues, and a split gives each child what its sessions may take back. A new session takes over the overdue readings of the one that it replaces. Two more tables count those that the old one then delivers, and the readings that a restore learns of. |
| Replaced sessions | One lasts seven days, and longer while it has new readings, which its row counts. |
| Suspensions | Any live session can be suspended. Checkpoints have the fingerprint of each doubted AppSKey, and only a successor with that key ends the suspension. A removed session's row has its AppSKey's fingerprint, unless its meter is erased. |
| Listings and settings | A removed meter's sessions stay listed until their rows are freed. A shard that has given up a history says that it may lack listings, until a census of all shards has given them back. Its head names the fork that the last census followed. A command changes a pending session's settings, but for the formats that its row says its frames have needed. An erasure takes the place of its meter's earlier one. |
| Kept frames | One that is moved keeps its time, so a checkpoint's stretches need not be in order of age. While any address is due, frames expire up to two hours late. An address that new keys made due has their hour in its top 27 bits, and holds every frame whose time was not up by then. A rebuilt frame may be kept, with the reports that it came from after it in its steps and its record, and a checkpoint has a bit for each. Their feed may have packs, for the parts of a segment that end in empty blocks. |
| Erasures | An erasure can be only checked. It also covers the frames that are rebuilt from copies which it covers, and a twin's. An ended session's row says when its keys passed to another meter, and a checkpoint has the kept frames' end at each such time. That row is not freed while a frame that its meter's erasure covers may wait. |
| Restarts | A session that one command adds from 0 and raises has a horizon, a week's counters lower. Those below it never count as lost. A restart closes them, in a meter's first session from `sync`. |
| Replication | The first frame of a checkpoint or a snapshot may have version 2, which lists the last entries of earlier terms. |
