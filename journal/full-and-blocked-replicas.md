# Replicas that are full or blocked

## Problem

One small disk filled with unconfirmed readings. Its replicas blocked in the middle of an entry, waiting for room
in a feed. A status was published at the end of each turn, so the last one, "current", stood for ever. Consumers
stayed, and 15,965 verdicts were up to 45 s late. When the consumer did confirm, the entry that said so lay
behind more readings than the disk could hold, and the node never came back.

## A status that expires

Making the feed report its own trouble would have mended one cause. A status now expires after 20 of the host's
ticks without a turn, whatever the cause. Ticks, and not the clock, so that a paused process does not fail all its
streams on waking. Two more ways to look current and not be were found by reading:

- A follower that got heartbeats and no entries counted as current until it was 256 entries behind. At one entry a
  pulse that is 5 s, and on a quiet shard far longer. It now also has 2 s to apply what the leader has committed.
- A stream checks its replica between reads, so a read that hangs kept it open. A consumer's read now has 3 s.

A node is not made unfit to lead by one expired status: under overload that would add elections.

## Getting out of a full disk

| option | result |
|---|---|
| A ballast file, deleted in need | Also guards against other programs, but costs every node up to 1 GB, in every backup too, and one release of it only moves the wall |
| Stop taking entries at a threshold | Keeps a reserve, but never reaches the confirmation either. If all three stop, none can be committed |
| Erase the replica and fetch it again | The snapshot holds the leader's history, which may be larger than this disk |
| **Ask the others what is confirmed, and trim that** | Chosen. The figure is committed and never falls, and trimming needs no write, so it works with no byte free |

The threshold was kept as well, for checkpoints and whatever else shares the disk. My first design let the node
decide from beacons whether two other members had room. That deadlocks when one of them is a learner: the full
voter is needed to promote it. So the leader decides, in each heartbeat, from who is really current.

Three more things had to hold before it resumed in every case. A full node makes checkpoints although its log has
stopped, since nothing after the last one can be trimmed. A receiver says how much history it keeps, and is sent no
more. A transfer that fails deletes what it wrote.

I thought that polling the disk every 200 ms would do. With 48 shards on 1 GB the node trimmed 600 MB, caught up at
800 MB/s, and was at zero within a second, with everything after its last checkpoints. It never came back. The disk is
now measured as data is taken, writes that still wait count as used, and a leader says in advance who may stop.

Room for a copy of the largest tables is kept on top of the reserve. Counting the reserve toward it looked tidy, but
2 of 18 simulated runs then overran both, and a log that has filled the disk can never be cut.

What a replica learns is capped at its own end. After an accepted loss, other readings may take the positions beyond.

At 10,000 packets a second on a 128 MB disk, the node was ready 3 s after the consumer began to catch up, also with its
reserve taken by another program. No verdict took over 6 s (`TestStalledConsumerFillsOneDisk`). I first measured 22 s,
which was the test's own consumer: it waited for a commit after each batch, and on a busy machine never caught up.

While a shard's unconfirmed readings exceed the small disk, its snapshot is begun and broken off again and again. That
wastes work and harms nothing else.

## A stolen reserve on a disk that the tables half fill

`TestStalledConsumerFillsOneDisk/to-the-last-byte` lets another program take all that is free on a 128 MB disk, with 300,000 meters.
It failed once tables grew, and for a while ran with 100,000, which hid the fault. The room for a copy of the tables was counted but
not held, so the other program took that too. After trimming, the node had 82 of its 97 MB in use, and needed 20 more for a snapshot.

| option | result |
|---|---|
| Rewrite the ledger in pieces | On paper. It serves a compaction, but not a snapshot: old and new pieces together are the state at no entry |
| Erase the old checkpoint first | A crash then leaves a voter with nothing, which is the bad disk that a group bears only once |
| A ballast that is released when the disk is full | The other program takes that next |
| **A spare file that is lent to one rewrite at a time** | Chosen. The old copy's room then refills it, so it is free only for the moment of a rewrite |

It is as large as the largest shard's ledger and tombstones, and is reserved, never written. Resuming takes twice the reserve in
readings to trim, whatever the fleet. A program that goes on taking whatever is freed still keeps the node out. With room to spare nobody borrows, so
snapshots are still saved four at a time.

That alone was not enough:

- A ledger may be 1.75 times its tables, which here is most of the disk. On a filling disk the limit is now 1/32 over, for more writing.
- Free space jumped by a whole copy whenever room passed between the spare and the file system. A measurement that overlaps that is now dropped.
- Trims and rewrites still moved the node in and out of "full" every second, and its shards followed. One run had verdicts after 10.4 s and
  acknowledgements after 30 s. A node now stays unfit to lead for 5 s after its disk was full.
- The simulation found an older stall. Between "refuses reports" and "stops copying" the log stands still, so no checkpoint came,
  and nothing after the last could be trimmed. Two such nodes refused for good. A node that refuses and whose log has stopped now makes checkpoints.

With 300,000 meters the node was ready 2.3 to 2.9 s after the consumer began to catch up, in three runs, and no verdict took over 6.6 s. It was not
run with 27M. There a copy is about 0.2 GB on 48 shards, a fifth of the reserve; in the test it is 2.4 times the reserve.

The simulation's version of the test (`TestAnotherProgramTakesTheLastByte`) then stuck once trace rows were made at import, which left
fewer readings to trim. A listing of the disk showed why: with every reading gone, the node lacked 2.4 MB while it held 2.8 MB of empty
log files and 1.8 MB of old verdicts. An exhausted node now keeps one empty log file, and a quarter of the reserve in verdicts. Counting the empty files as free
was the other way, but on a small disk they exceed the reserve, which feeds and checkpoints could then not use. 20 seeds pass.

Left: on a simulated disk of 5.5 MB, a quarter of the least that is supported, the entries in flight to a replica that resumes
overran the reserve in 2 of 14 runs, and its log then left no room for a checkpoint.
On the scenario's own 7 MB that happens in 2 of 25 new seeds. On the least supported disk, 20 MB, at three times the traffic, it did in none of 40.
