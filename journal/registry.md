# The meter registry

Shards go by address, so that a frame finds its keys in one place. But operators name a meter by
its EUI, and a join gives it a new address, perhaps in another shard. These options were weighed on
paper; only the chosen ones were built.

## Finding a meter's sessions

| option | cost |
|---|---|
| Ask every shard | 48 probes a meter, an index by EUI in each, and no re-key while any shard is down |
| A directory in a home shard, chosen by EUI | 16 bytes a session, and one more commit a call |

The directory also gives the sessions an order, decided in one log. A late repeat of an old join
event is then recognised as superseded, and cannot retire the new session.

A call takes several steps across shards, with no transaction: list the session at home, store it
at its address, mark the earlier ones. The directory names the earlier sessions every time, even
for a session that it knows, so repeating a call that failed half way completes it.

## When the old session ends

| option | trouble |
|---|---|
| At once | Loses frames that stations still hold from before the join |
| Never | A leaked key stays good, and addresses fill with dead keys to try |
| After 24 hours on the shard's clock | Frames spooled for longer than that are lost |

A session's row outlives it, without its keys, so importing it again cannot reopen a counter.

## What a join event knows

It has an address and keys, but not the profile or the usual header. A call with no profile
therefore keeps the meter's own. Defaulting to `plain` would have broken each lean meter when it rejoined.

## Calls that come late

A call that timed out could still land, after a later one. That was thought to cost a removal at worst.
It is worse: a late put of an older session makes that one current, the meter's real session ends 24
hours later, and putting it again does nothing, since it counts as superseded. A late removal strikes
a meter that was added again. With the guard below switched off, `TestACallThatWasHeldUpUndoesNothing` fails.

No server can tell a call that lay in a socket from a fresh one, so the client must bring something.

| option | trouble |
|---|---|
| The client's wall clock | A slow clock would block re-keys, and a fast one would not protect |
| A version in each row | The rows have no room, and removing an unknown meter would need a tombstone |
| A counter in the metadata group | Puts that group in the way of every join |
| The client names the tries that it gave up on | Fails when the next call comes from another process |
| A ticket of every node's monotonic clock, checked by the leader alone | Chosen: one more round trip, and no stored format changes |

The first version kept a list of the last 4M meters changed, and compared each command with each.
Sixteen importers on 23 nodes had more than that in flight: every ticket expired, all failed after 17M of
259M meters, and the comparison took 29% of a node. Now it is a map, kept for twice as long as calls are taking.

A new leader knows nothing of the last term, so it voids the tickets in flight. With 16 importers of 12M
meters and three nodes all on 2 cores, leaders moved so often that 13 importers gave up (7 with the guard off, as
nodes fell silent). Since a repeat runs alone within its import, all 16 finished, in 90 s. One run each.

A repeat finds what the aborted try listed, so an import of nine new meters once said "Added 1, known 8". The error now carries that try's
counts, and the client takes them out of the known. Counting at the sessions' shards would have failed the same way, one step later. A try whose answer is lost still counts as known.

## Checked

100 meters join 8 times each, with every event sent twice, the old session's last uplink racing
the join, and a node killed: each of the 1,600 readings is delivered once (`test/commands`).

## Left open

Two sessions that are put at once, and calls with no ticket, have [an entry of their own](bugs/L14-calls-out-of-order.md). So has [the end of the old session](bugs/L8-export-displaces-session.md).
