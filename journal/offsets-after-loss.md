# Offsets after an accepted loss

## The problem

`cluster accept-loss` lets a replica with a short log go on alone. Its feeds may then end before the place
that a consumer has reached, and the next readings took the lost ones' offsets. A consumer that came back
at once got `OUT_OF_RANGE`. One that came back after the feed had grown past its cursor got no error, and
never saw as many new, acknowledged readings as had been lost. Its confirmation also let them be deleted.
A review of the code found this, and at first only a warning was added.

`TestNoConsumerSkipsWhatComesAfterAnAcceptedLoss` shows it with three processes. Before the fix,
`tail --cursors` ran without an error and never got all 60 readings that followed the loss of 30.
A running `forward postgres` stopped with "offset 8 is past the end", and a later restart would have skipped.

The test's first version lost nothing. The command returns when the replicas begin to compare logs, a
second before one goes on alone, and the test started the other nodes within that second.

## Options

Only the last was built.

| option | why not |
|---|---|
| Keep offsets consecutive, and refuse a cursor past the fork with an error that names where to resume | Once the feed has grown, an old cursor and a new one are the same number. Nothing can tell whom to refuse |
| A lineage beside the offset in each cursor | Existing consumers store one number a shard, and would stay unsafe |
| Pad the feed with empty records | Nobody knows how much was lost |
| Jump in the stored blocks | Totals, lags, the subscription's window, trimming and the backward scan all count by subtraction |
| Jump only where offsets enter and leave | Chosen |

The shard and the feed files go on counting *positions*. A fork, which is a log entry, says that positions
from here on have offsets from some base on. Commands are translated as they are applied, so by the forks
of that moment. Streams keep offsets and translate for each batch, because a replica that is behind may
learn of a fork after a stream has begun.

## Details that took thought

- **The count of losses is not enough for a base.** A survivor that missed the first accepted loss begins
  era 1 again at the second, and would reuse the first era 1's offsets. So the lineage's 20 random bits place
  the base within the era. The other history's cursors then lie past the end or far inside a gap, and are refused.
  They are mistaken only if the two bases are within a feed's length of each other: about 1 in 70,000 for
  a billion readings. A cursor left unused through a third loss has a chance of about 1 in 250.
- **JSON.** Eras start at multiples of 2^48, so that offsets stay exact in a double for 31 losses. The
  lineage itself in the high bits, or a time, would have been rounded by JavaScript at the first.
- **Every leader checks for a missing fork**, since the one that was forced may die before its entry commits.
  But then a cluster that accepted a loss under the earlier release would fork in the middle of its rolling upgrade,
  and stop its old replicas. So new lineages carry a mark, and only those fork.
- **A fork is a new entry version, not a command.** An old replica answers an unknown command with an error and
  goes on, which would leave it serving other offsets than its peers.
- **The PostgreSQL forwarder** took an offset beyond the table's cursor for a restored database. Allowing any jump
  to a later era there would have hidden a restore from before the fork. It now compares the table's cursor
  with what it has itself read.
- **A subscription's `sent` goes back** with the rest of the state. A holder that resumes says what it has
  handled, which after a fork may raise `sent`, so it goes on with no repeat.

## Left

- A subscription's holder could end with an error, which [has since been mended](bugs/holder-ends-after-loss.md).
- `end_offset - next_offset` overstates a lag until the cursor has passed the jump.
- A survivor that runs the earlier release does not fork.
