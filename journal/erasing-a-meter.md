# Erasing a meter, and what a backup holds

After `meters remove`, `tail`, `explain` and `meters history` still gave all of a meter's readings and frames. A backup held all 200 readings of a small cluster, five minutes after they had been confirmed, with their reports.

## Erasing

| option | finding |
|---|---|
| Rewrite the feeds' files without the meter | A meter that sends every 15 minutes is in 96 packs of readings a day, and more of verdicts, on each replica. Blocks must be the same on all replicas for mending and snapshots, so a replica that had not yet erased would mend the bytes back into one that had |
| Encrypt each meter's records under a key of its own, and drop the key | The payloads would no longer compress: 40 bytes for 16. Serving would need the session table, and a cipher for each record |
| **Withhold at once, and let the bytes leave with their age** | Chosen. `Apply` does nothing more for a reading. A consumer that keeps up is past every erasure, and pays one comparison a record |

The price is that the bytes stay for as long as any other reading's. At first a consumer that stopped confirming held them up for good, and so did having no consumer, which is no erasure.
So the first option came back for just that case. Twice a day, a replica reads what is held up past its age, and rewrites the segments that have an erased reading. Its payload and frames become zeros of the same length,
which keeps every block's bounds, so mending and snapshots work as before. I had rejected this because a replica could mend the bytes back into another. That is harmless if the pass simply repeats, and keeps no record of what it has done.
A cluster whose consumers keep up never runs it.

An erasure is a meter's EUI with the ends of the shard's feeds. I first meant to use the time at which a frame was heard, which would also have covered a station's backlog. But that is a node's wall clock, and a wrong one would have hidden the new readings of a meter that was registered again, in silence.
Positions needed two additions. Copies that were held get their verdicts later, so the verdicts' end stays open until the last of them has gone. Kept frames would be delivered later, so one that proves to be the meter's is dropped instead, and the list notes where covered frames are moved to.
At first an erasure only moved its own end along with a frame at one of its addresses. The simulation's first 1,300 seeds with erasures showed both faults of that: it dropped the frames which the meter had sent since, and it let go those of a meter that had no session, and so no known address.

An erasure waits three seconds for a replica that does not answer, by which time it has lost touch and serves nobody. A process that was *stopped* for those seconds woke up still feeling in touch, and served the erased readings.
So after a pause of over a second, a node now answers no reader for one more second. The erasure also took its target from statuses that could be a tick old, and then returned just before a follower had applied it. It now waits two ticks first, which adds 0.05 s to the 0.12 s that it took with 27M meters.

Every shard is told, since a meter's old sessions, and its copies with damaged addresses, may be in any. So the list cannot be kept for good: at a hundredth of 27 million meters a year it would grow by about 600 MB a year on each node.
An erasure is forgotten when its records have aged out on the leader. Another replica may keep more history, so the same entry sets a floor, below which no replica serves.

A withheld record keeps its place as an empty one, because clients check that offsets are consecutive. A gap would have looked to them like a lost reading.

The tables' file is a whole copy followed by changes, so the keys of an ended session stay in it until the next whole copy. A busy shard writes one about every hour, and a quiet one never. An erasure now forces one.

[Epochs](erasure-epochs.md) later took over the dating of searched reports, and of the verdicts that follow an erasure.

## Backups

An image left out only whole segments of 4 MiB. Cutting the first block short was the obvious mend, and was wrong: a pack is unpacked by filling blocks as far as they go, so a short block in a pack fails its checksum, and the last release would have restored such a backup and then found it corrupt.
So the records that are still needed are cut into new blocks, numbered from 0. The count of blocks comes first in the format, which costs a second pass over the unconfirmed readings. The result is an ordinary snapshot.

The state held confirmed readings too: each meter's last, for history, and the log's ring of recent frames. A backup now has neither. Recovery after a restore is lower until each meter has been heard again, which I have not measured.
