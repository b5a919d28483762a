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

Memory cannot follow the live fleet exactly while no counter ever reopens: only a record of an old session tells it from a new one.

| option | trouble |
|---|---|
| Forget after some years | An old export and a replayed frame would deliver twice |
| A Bloom filter or a sketch of fixed size | As it fills, it closes the counters of new sessions |
| Records on disk | Exact and flat, but needs a replicated store with an index. Not built |
| **An 18-byte tombstone, and 6 of index** | Chosen: under a quarter of the cost, and no limit but memory |

At 27M meters that is 0.65 GB a node for each rejoin of the whole fleet. A row stays for 72 hours after its session, so that
a meter which is removed and added again keeps its window. Its listing goes at the meter's next put.

The leader proposes each burial. Doing it in `Apply` by the clock is simpler, but a proof names a row, and one that was
on its way could then meet another meter in it.
