# Starting after a power cut

## The problem

After power cuts of all nodes, an independent check had [verdicts of 10.4 s](runs/third-release-check.md#late-verdicts-after-two-power-cuts), and nodes that took 7 s to be ready.
[One cause](slack.md#a-slow-start-after-a-power-cut) had been mended from the source alone. On separate machines that code still gave a verdict 8.3 s after a start, though every shard had a leader by 4.9 s.

## Reproducing it

Three nodes share three cores, each on its own ext4, with 48 shards, 600 stations and 3,000 packets a second in `spread`. After 70 s they lose power, and start 8 s later
with a cold cache and 100,000 reports waiting. Times count from the start command. The machine was busy with other work. The first run, with 300 stations, showed it: leaders by 4.9 s, and a verdict after 8.1 to 9.1 s.

## A checkpoint made old copies young

A checkpoint writes the entries that are not yet applied to the log again, and that counted as the log's growing. Checkpoints fall due as a node starts, before any election, and a group's last entry is seldom known to be
committed then. So such a group's copies began their 4 s again. Now only entries from Raft count. The consensus simulation checks that at every checkpoint, and failed 74 times before.
In 16 starts here since, leaving out the option that failed below, the copies from before the cut had their verdicts by 6.2 s, and once by 7.1 s.

The late verdicts had come all at once, which puzzled us. A new leader gives up nothing under 5.2 s old for its first second, so a handover for balance would do that. The logs cannot show that it did.

## Where a start's time goes

It is CPU, and not the disk. These are the first 6 s of six nodes of 4 cores, on separate machines, out of 13 to 16 CPU seconds each.

| work | CPU seconds |
|---|---|
| Loading checkpoints and replaying the log | 1.8 to 4.1 |
| Building the search's tables | 0.7 to 2.9 |
| History's first fit | 1.2 to 2.3 |
| Stations' handshakes | 0.7 to 2.5 |
| Writing and packing the feeds again | up to 1.5 |

- **All wait for the slowest node,** since an election after a reboot needs every vote. That was the node whose disk had been slow: it had put off its checkpoints. It loaded for 4.6 s, and the others for 2.2 and 1.1.
- **The doors opened with the first shard,** at 2.7 s. The backlog then took CPU from that node, which had 47 shards to go. The run that took 7 s has the same shape, with doors open at 3.6 s and 46 to go. It left no profile, and did not recur.
- **The 82 elections were innocent.** One in each group is needed, and the rest hand leadership back once the nodes are ready. Every start here had 58 to 95.

| option | last group's first leader |
|---|---|
| As it was, with the checkpoints mended | 4.7, 4.2, 3.9 s. With one node at half speed, 4.5, 5.9 s |
| Stations wait, and replay yields every 0.5 ms, so that early groups elect while the rest load | **6.8, 8.0, 6.8 s.** Early groups led from 2 s, but everything else got its share of the CPU too. Go's unfairness to other goroutines had been giving replay priority |
| Accept no connection until all is loaded | Not built. A replay that a full disk blocks would hide the node from its operator, and the groups' timers would run with no peers |
| Load a few groups at a time | Not built. One blocked group would hold up the rest |
| **Stations wait until every shard has a leader** | Chosen. 4.1, 4.5, 4.1 s. With one node at half speed, 4.3, 5.0 s |
| Half the least log, 64 MB, as well | 2.8, 3.8, 3.7 s against 3.9, 4.3, 4.1, at 4,000 packets a second and the same CPU. Not taken yet: it doubles a small cluster's checkpoints, and brings them back sooner on a slow disk. It changes nothing for a large fleet |

A node that has just started now *musters*: its door stays shut until it reaches every shard, or no further one has come for 2 s, or for 10 s at most. A station's handshake waits for that before its costly part,
since a node that says "move" is dialled again at once. History's first fit waits too. One node that restarts among running ones reaches every shard at once, and waits for nothing.

The price is that the first acknowledgements after a cut come up to 1 s later. Where nodes are equally quick it gains nothing. Stations that use gRPC cannot be told from consumers before the handshake, so they still dial again.

| on separate machines, three double cuts, each after a slow disk | last group's first leader | slowest verdict after the start |
|---|---|---|
| Without mustering | 4.6, 1.9, 2.7 s | at most 5.3, 5.1, 4.9 s |
| With | 2.2, 2.0, 1.7 s | 4.3, 4.9, at most 3.7 s |

That is one run each, on machines whose speed can differ twofold.

## What is left

- **The first failed run is still unexplained.** Its nodes were ready in 3 s. Its recorder took 4 s to read its own counters just then, and was 123,000 verdicts behind, so I suspect the recorder. No start here had such verdicts.
- **D5's 8.9 s was a start too.** Two processes restarted together, and the third was killed 2.8 s later, as they finished loading. Copies that were 4 s old at the first kill waited for both. Only a shorter replay would cut that, and it was not run again.
- A start that takes 9 s is late. A node with a long log, after a slow disk, is the nearest to that.
- If the first leader is lost before it has proposed anything, and its successor had to catch up, the shard's clock counts from then.
