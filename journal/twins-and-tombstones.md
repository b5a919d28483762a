# Twins, and what an ended session leaves

## Twins

Counters were kept for each EUI, address and network key, but a frame shows only the last two. With two EUIs on one
session, 3 of 9 readings were decrypted with the other's app key, and an election delivered one twice.

Twins share an address, and so a shard, whose log decides between any two calls. But a session is listed at its meter's home first.

| option | trouble |
|---|---|
| Ask the address's shard before listing | One more commit for every call, with the keys in it, and two calls can still race |
| Let the newer twin end the older | A mistake in one row would silence a good meter |
| **Refuse at the address, and take the listing off again** | Chosen. Only a refusal costs more |

For a moment the refused session is its meter's newest, and an import in that moment would mark the true one as
replaced. So putting the newest session now clears that mark.

An ended row has no key to compare, but its id is a hash of the EUI, address and key, and can be computed again with its EUI.
That also finds ended twins in old data. Of two live ones nobody can say which EUI is right, so both are silent until one is removed.
The first level can keep no frame, so until the upgrade ends their reports are refused, and wait in the stations' spools.

`import --dry-run` finds stored twins by the same hash, from the list of sessions. A call that asks the shards would put keys in their logs for nothing.

## Ended sessions

Each rejoin cost 108 bytes for good, and a shard's rows ran out after 30 for each of 27M meters.

Only a record of an old session tells it from a new one, so something must stay for good.

| option | trouble |
|---|---|
| Forget after some years | An old export and a replayed frame would deliver twice |
| A Bloom filter or a sketch of fixed size | As it fills, it closes the counters of new sessions |
| An 18-byte tombstone in memory, and 6 of index | Built first. 0.65 GB a node for each rejoin of 27M meters, so ten exhaust a node |
| **The same tombstones, spilled to sorted files** | Chosen |

A row stays for 72 hours after its session, so that a meter which is removed and added again keeps its window. Its listing goes at the meter's next put.

The leader proposes each burial. Doing it in `Apply` by the clock is simpler, but a proof names a row, and one that was
on its way could then meet another meter in it.

## The archive

Every replica hands its tombstones to its archive at the same entry, 32,768 at a time. The next checkpoint merges them into its files.

| option, on paper | trouble |
|---|---|
| `Apply` reads the files | Three times the reads, in the way of the clean path, and a bad block would stop the replica |
| Sorted runs in a feed, which has snapshots and mending already | A feed cannot merge, so 30 rejoins would be 500 runs to search |
| Pebble | Its files would have to match our checkpoints, snapshots and simulated disk. A set that only grows needs little of it |
| A Bloom filter in front | It spares most reads, but at 1.25 bytes each is 1 GB after 30 rejoins |
| **The leader reads them beside its turn, and puts what it finds in the command** | Chosen |

What makes it safe:

- A command names the count of spills that its search covered. If another has come between, it does nothing and is sent again. Later tombstones are still in memory.
- The archive is a plain set, and a key that was buried twice has two records. So merging, overlapping snapshots and mending from a replica that is ahead are all unions,
  and replicas need not agree on their files. I first meant to keep the newest record, which needs an order everywhere.
- A block that cannot be read fails the search, and the command waits until the file has been fetched from a peer. Followers would never read theirs, so each node checks 1 MB a second.
- Searches end in the order in which they began, or a slow one could land after its own resend and the call's next step.

The simulation's first check was to replay an old frame and let the audit look for a double. That missed two of four planted bugs, since a leader remembers recent
frames and does not deliver them again. It now asks for the counter as well. Random faults seldom let a replica lead with an archive that came in a
snapshot, so that bug is left to a scenario which replaces every replica.

A tombstone stays in the archive when its session comes back, so each later put meets it again, and at first that closed the gaps which had opened since.
It cannot be skipped whenever the session has a row, because a restore makes rows that know nothing of it. It is skipped if the row has none of its counters open.

A removed meter's listing also stayed for good, 22 bytes each. Each leader now goes through its directory once a day, and drops those whose sessions are buried.

### Measured

`BenchmarkRejoins`: one shard of 27M meters' 48, with every step of an import on one goroutine, on a shared machine. Heap leaves out history.

| rejoins | heap a meter, in memory | in the archive | meters a second, in memory | in the archive |
|---|---|---|---|---|
| 0 | 123 B | 123 B | 377,000 | 375,000 |
| 2 | 313 B | 270 B | 169,000 | 102,000 |
| 10 | 501 B | 271 B | 110,000 | 74,000 |
| 20 | 733 B | 271 B | 68,000 | 57,000 |
| 30 | 1,015 B | 271 B | 51,000 | 40,000 |

The last figure is from another run, on cores with several times as much work as they could do, whose earlier rounds gave 16,000 to 23,000. A third run gave
72,000, 57,000 and 51,000 for rejoins 2 to 20. After 30 the archive has 540 bytes a meter, and has written 127 for each rejoin. An import then makes 4.4 reads a meter. With
each forced past the page cache, one goroutine managed 1,400 meters a second; a node searches all the shards that it leads at once. No real cluster was taken through 30 rejoins.

A rejoin is slower than a first import either way, since it also describes, supersedes and unlists the earlier sessions. With addresses drawn from one prefix, each has 24 tombstones after 30 rejoins.

What it costs, and what is left:

- A search reads one block in each of up to five files, twice for each rejoin. Where the page cache has none of them, an import waits for the disk.
- A rejoin of a whole fleet within four days doubles the session rows for that time: see below.
- Mending fetches a peer's whole archive, not just the bad block.

## Giving the rows back

The doubled rows were used again, but never given back. The benchmark above had hidden part of the cost, since its meters had no profile and so no traces. With `lean` meters it was 197 bytes each, or 5.3 GB at 27M.

| option | trouble |
|---|---|
| Return the pages that are all zeros | If 3% of meters never rejoin, three in four pages of sessions keep one, and every huge page does |
| Bury early while rows are short | Lowers the peak only of a rejoin that takes days, and closes counters that kept frames may need |
| Traces in slots of their own, freed when a session is replaced | Saves a third of the peak, for 81 MB at all times. Not built, and the next thing to try |
| Renumber all rows in one entry | By estimate it holds a replica for 0.2 s, and every proof on its way is then wrong |
| **Move a few sessions down at a time, and leave a signpost** | Chosen |

The burial sweep does it, once a sixteenth of the rows (and 4,096) are free. A signpost is an ended session that names the new row, so it needs no rule of its own:
a proof follows it, and it is buried only after the leader has seen it. When the end of the table is free, the table is cut short, and its ledger is written afresh.

Two things relied on rows that never move. Pages of `ListMeters` went by row, and would have missed a session that moved behind the cursor; they now go by a hash of the address.
And the settling of kept frames knows meters by row over several ticks, so it begins again if one has left.

| `BenchmarkRejoins -rejoins 2`, one run each | heap a meter |
|---|---|
| After the first import | 189 B |
| Two weeks after the second rejoin, with no moves | 386 B |
| The same, with moves | 222 B |

The rest is mostly the earlier session's listing. Cutting the tables short held the shard for 31 ms. **The peak is as it was**, so a node still needs the memory for it. No cluster of 27M was taken through this.

Random runs seldom move a row that is in use: a planted bug that ignored signposts passed 20 of them, and only its staged test caught it. So the whole simulation was run once with a leader that moves a quarter of
all sessions every half second, up or down. No audit failed. Four scenarios did, which count entries or fill a small disk. Repeated with controls, on the default seeds:

| the leader | entries of one that cannot commit (limit 240) | the three scenarios with a small disk |
|---|---|---|
| As built | 185 | pass |
| Proposes the moves, and `Apply` ignores them | 207 | pass |
| Moves, and buries signposts at the usual pace | 231 | all stay full |
| Moves, and buries them within 0.3 s | 335 | one stays full; the rest of the simulation passes |

Both causes belong to the forcing. A move *up* adds a row, which a real move never does: even with quick burial 51,500 sessions took 77,000 rows, so the tables filled the disk
and no confirmation could free it. And the extra entries are the moves and the sweeps of their signposts. That did show that a leader goes on sweeping while it cannot commit.
It is left so: that is one small entry a tick, and a burial that comes twice finds its row no longer due.
