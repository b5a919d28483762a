# A slow disk that the majority needs

## The problem

On separate machines, one disk was held to 10 operations a second and then another node lost power.
Two nodes could always talk, yet verdicts took 19 s, and the restarted node was ready only when the cap
lifted ([separate-machines.md](runs/separate-machines.md)). The first response was a sentence in the promises.

## Reproducing it

**Real processes.** Three nodes on four cores, 14,800 reports a second, node 3 on its own ext4 on a loop device,
with a blkio cap on writes that its process and the file system's journal thread share. The cap holds for 25 s.
Five seconds in, node 1 is stopped or killed, and it restarts 5 s later. At d3a9ffb nothing at all was
acknowledged until the cap lifted: the worst verdicts were 25.9 s (10 a second), 26.4 s and 26.8 s (5 a second).

**The simulation** had slow disks already, but idle ones of at most 0.2 s in random runs, and its only demand
at 0.5 s was an acknowledgement within 20 s. It now has a disk that other groups keep busy, so that a write waits
for the sync under way and then its own, and it times every verdict.

## The causes

There were eight, and the election was the worst.

| cause | how it showed | change |
|---|---|---|
| A ballot lasted 0.6 s, and a vote takes up to two syncs | After a restart the two quick nodes outbid each other for good: term 67 after a minute, in 3 of 175 simulated runs at 0.5 s a sync. The back-off never helped, since each round was begun by the other node | Messages say whether a write is lagging. Nobody begins a round while a lagging voter is needed for this one |
| The answer to a pre-vote waited for unrelated entries | Up to two more syncs | It waits only for the term |
| Each step missed the next sync by a round trip | Vote, first entry and verdict cost two syncs each | After a sync of over 150 ms the log pauses for 25 ms |
| The shard's clock stood still during an election | It ran on from when the last entry was *applied*, which is after the election. A held copy waited 4 s plus every election | It runs from when that entry arrived |
| A disk with a 2 s old write counted as stalled, and a leader fenced nobody while a needed disk was stalled | The restarted node stayed out, though it was the cure | Stalled means no sync has finished for 2 s. A leader that cannot commit anyway fences regardless |
| Hand-overs and the dead node's demotion | An election, or two commits and then two more to promote it | For 10 s after a slow disk becomes needed, neither is begun |
| Feeds were refused during a membership change | Milliseconds on a sound disk, but seconds here, and on all three nodes | A replica serves its feeds whenever it is caught up |
| The node's other writes were ahead of the log's in the disk's queue | 96 feeds write at about the same moments, and a checkpoint has eight syncs | Feeds take turns, one at a time and in larger writes while the disk is slow. Checkpoints are put off, or abandoned, until the log is twice its target |

Admission's limits were suspects too, and were innocent: they only refuse.

## What the first fix missed

With those changes the real run passed at 10 operations a second (7.0 s), and failed at 5 (17.4, 12.3 and 11.9 s).
A log of each slow sync showed a floor of 1.05 s, which is five operations, with peaks of 4 and 5 s.

- A new segment was only reserved, so every sync also went through the file system's journal. Two spare
  segments are now filled with zeros while the disk is quick, and the floor is 0.42 s: a write and a flush.
  The price is that a log which is still growing to its target is written twice.
- Feeds that had queued for a turn before the disk turned slow still made their small writes.
- A batch that ran into a new segment took two syncs. The log now moves on between batches.

The same run then gave 8.9 and 8.0 s, with the node ready 1.4 s after its start. The peaks that remain, of about 2 s,
are ext4's own commit every 5 s, whose 4 KB blocks this cap counts one by one.

## Later runs

| run | worst verdict | ready after the start |
|---|---|---|
| `TestSlowDiskBesideCrash`, written apart from the fix; d3a9ffb gave 51 s and 16.7 s | 6.5, 9.7, 6.4, 6.8, 7.2 and 6.6 s with the disk slow first; 6.0 s with the crash first | 2.1, 6.9, 10.3, 3.2 and 3.0 s; 2.9 s. One run's was not kept |
| The same with all three disks slow, once | 8.1 s, but acknowledgements took up to 37 s | 25 s, of which 21 went on reading its log at 6 reads a second |
| The loop device at 5 operations a second, crash first | 7.1 s | 3.7 s |
| The same, with the node paused for 12 s | **10.4 s**, then 7.0 s | |

The 10.3 s return was the metadata group's doing. It seldom writes, so it did not know of the slow disk, demoted the
dead node, and needed two slow commits to promote it. Groups are now told of the node's disk, and the run after gave 3.2 s.
The log is also read in 2 MB pieces now; I did not time that.

The 10.4 s run, at half the operations of the original fault, had no record of its syncs, and did not repeat with one. The
9.7 s run, whose acknowledgements took up to 20 s, is unexplained too. My guess for both is writes that were under way when the
cap fell, or a vote queued behind the stations' backlog: batches of 12 to 17 MB then took 4 to 5 s.

The simulation's figures before any change, as the worst of each set of runs, were 10.9 s (one disk at 0.5 s), 18.3 s (one
at 1 s) and 18.7 s (all at 0.5 s), leaving out the runs that never elected. Today's are in docs/replication.md.

## A disk that has been slow for long

Held to 10 operations a second for 30 s before the power loss, the same disk gave verdicts of 19.5 s on separate machines. I had
thought that the only cure was to slow all intake to the slowest disk. A log of its syncs showed that the log alone would fit.

| a sync of the log, at 3.9 MB/s | operations |
|---|---|
| In a spare file | 2, and about 1.2 a megabyte |
| In a file that is only reserved | 9, and the same |
| Making that file | about 20 more |

The two spares lasted 10 s, and then the feeds' writes began. Syncs grew to 4 and 6 s, with 7 to 13 MB in each.

| step | slowest verdict |
|---|---|
| Before | 19.5 s |
| Feeds and checkpoints wait for the log. A replica whose feeds are full stores and votes, and applies later | 14.6 s: making a file every 4 s still took half the disk |
| The log stretches its segment instead, and moves to a spare when a leader changes | 8.6 s. Syncs are a steady 1.1 to 1.3 s, and 0.2 s in the election |
| What is already queued goes to that spare too | 7.3 s; 8.5 s at the lost node's return; 8.9 s for a second power loss 100 s in, with no spare left |
| Five spares. Refusals of entries wait for no sync. A node that is busy no longer forgives its own slow disk, which had taken its groups back | 7.2 s, and 7.4 s at the return. One run |

Demoting such a disk was the other candidate. It gains nothing with three nodes: the group then waits for the second node instead.
Cutting the 4 s hold to 3 s would gain a second, and would break what consumers were promised.

## New leaders that missed the pause

A later check on separate machines took 8.9 s. I took the same steps with real processes: 5,000 packets a second, one disk capped for 14 to 25 s, and then another node lost.
At 8 operations a second the slowest verdicts took 5.7 to 6.0 s. At 4, with the node paused, they took 6.0 to 6.9 s six times, and **9.1 s** once.

In that run the disk had been slow 10 s earlier too, and its syncs stayed at 0.77 s in the election, where the others fell to 0.26 s. It probably had no spare file. It also took one sync more than the three that are needed.
The log pauses 25 ms after a sync for what that sets off. But a node that has just won 25 groups took 13 to 26 ms to set up their leaders and propose, even on quick cores.
A trace of the consensus simulation at 9.3 s showed the same miss, by 7 ms. That the 8.9 s had this cause is a guess: it left no record of its syncs.

| option | result |
|---|---|
| A longer pause after every slow sync | Not built. Every step pays, and the log has less of the disk |
| Give up copies in the term's first entry | Not built. It would save one more sync. But an intact copy needs a leader's last look, and a fork must come first |
| Have the simulated leader propose at once, as a node tries to | 9.3 s at worst in 2,400 runs. It only hides what real nodes miss, so it was dropped |
| **Pause for a quarter of the sync, up to 125 ms, after one that held a term's first entry** | Chosen. With syncs of 1 s, the worst of 900 runs fell from 9.6 to 8.9 s. With 0.5 s it rose by 0.1 s |

Another 4,000 seeds with syncs of 1 s took up to **9.5 s**, so such a disk keeps the deadline with little to spare. The runs with real processes were not repeated at 4 operations a second.

## What stays open

A disk too slow for the log's bytes alone falls ever further behind, and commits that need it wait until it has caught up.
Slowing all intake to its pace would make a slow node worse than a dead one. It counts as failed.

## Options not taken

| option | why not |
|---|---|
| Election timeouts that scale with the measured sync | A disk that has just turned slow has no measurement, and every lost vote would then cost seconds |
| Fence a restarted node with no election, on the others' word that their term is unchanged | It would save one sync, but it is a new safety argument, and Raft offers no way to reset a leader's record of one follower |
| Rest between background writes | Under overload syncs look slow too, and feeds that fall behind stop their group. One at a time still uses the whole disk |

No rule about who may vote, win or commit changed: only when things are tried.

## As built

| a disk is | when | then |
|---|---|---|
| lagging | a write has waited 200 ms | Its replica campaigns last. If its vote is needed, nobody begins a new round of the election. For the first 10 s in which it is needed, the leader begins no handover and demotes nobody. |
| slow | syncs take 150 ms | Feeds write one at a time, in larger pieces. Checkpoints wait until the log is twice its target. The log pauses 25 ms after each sync, or up to 125 ms after a term begins, so that the next step of an election joins the next one. |
| outpaced | it is slow, and its node has given up leading | The log goes first. Other writes wait while it is 0.7 s behind, and for 8 s after a change of leader. A replica whose feeds are full goes on storing and voting, and applies later. The log stretches its segment and may fill a quarter of the disk, and its spare files are kept for elections. |
| stalled | no sync has finished for 2 s | A leader hands over. After 10 s the replica is demoted. |

A leader still has itself elected again for a restarted node, which takes one sync and usually ends the need
for the slow disk. Reports are refused while commits take over a second.

In the simulation, disks turn slow and stay so, and before or after that any node is killed, loses power, is
paused or is cut off, for up to 16 s. Each row is 900 runs (`-run TestSlowDisks -seeds 9000 -first 8100000 -v`).

| slow disks | a sync takes | slowest verdict | slowest return to ready |
|---|---|---|---|
| one | 0.5 s | 7.7 s | 3.5 s |
| one | 1 s | 9.97 s | 6.4 s |
| all three | 0.5 s | 8.5 s | 4.3 s |

## A log that takes too long to replay

After a power cut, a node whose disk had been slow made verdicts take 11.8 s. That was seen once, and I did not repeat it on real processes. By the code, an outpaced node put off checkpoints until its log
took a quarter of the disk, and held its feeds' writes for as long as the log was behind. After a power cut every voter is needed, and a replica votes only once it has replayed.

| option | outcome |
|---|---|
| A fixed number of bytes | Applying costs differ tenfold between fleets and machines |
| Vote first, and replay between turns | Left out at first, since the reading of the log needs a bound anyway. That was wrong: see below |
| Bound every node's log by its replay | Not built. The estimate is wall time, so an overloaded node would make more checkpoints just when it has no CPU |
| **Bound only the putting off: by the measured cost of applying, and an assumed 200 MB/s of reading** | Chosen. With a machine that applies 4 MB a second, the first checkpoint came after 56 MB, and now comes within 40 |

Past the bound the log no longer goes first, except for 8 s after a change of leader. Otherwise a replica that has deferred its entries could never apply them, and so never make a checkpoint.
A disk that cannot take the log and the feeds together then falls behind, and counts as failed. The usual target, of half the checkpoints' size, is still not bounded by time.

### The bound was not enough

On separate machines, with one disk at 10 operations a second for 145 s, a power cut still gave verdicts of up to 16.1 s. That node had 460 MB of log against the others' 242, and also had up to half its CPU stolen.
The two sound nodes waited for its vote, and it voted only after its replay. With no slow disk at all, a restart of all three took 5.6 s.

The longer time for a vote had made a second case reachable. A node came back after 70 s, as another was lost, and applied each batch that it had missed before it acknowledged the next. Verdicts took up to 10.8 s.

Both have one cause: the group needed the replica's log, and waited for its machine. A replica with more than 16 entries to apply at its start, or 256 later, now defers them as one on a slow disk does.
The host replays them in slices of 10 ms, as many at once as it has cores. It takes first the groups that have no leader, and of those the ones in which it has refused a shorter log, or is the preferred leader.

I expected each node to replay only its own third before the shards serve. That does not happen after a power cut, since a node that is starting is not fit, and so nobody is preferred.
Taking the placement's first node instead would share the work, but would also give a third of the groups to the slow node. It is not tried.

The same two cases on separate machines then took 9.7 and 9.4 s, in one run each. In the first, the sound nodes were ready after 4.6 s, and the slow one after 17 s. Every shard had a leader by 4.6 s, so no election waited for it.
My guess is that it led the late shards: it had replayed those first, and a leader whose commits are slow keeps its group for 6.2 s, unless its node sheds, which one that is starting never did.
A node that is still starting after 2 s now sheds, once a peer is ready. That has not been timed on separate machines.
The second grows with the absence, since the entries must still be fetched: before this change, 180 s away gave 15.7 s.
A later run of that gave **29 s**, because the log had been trimmed, and all 48 groups needed snapshots, which went one after another. That is not mended. Keeping the log for as long as the vote would spare the
snapshots, but a survivor that restarts reads all of it before it votes. Sending more snapshots at once, while a group cannot commit, is the next thing to try.

| what went wrong | change |
|---|---|
| A replica that could not apply, for its disk, never campaigned, though it had the only log that could win. Verdicts took up to 16 s in the simulation | It campaigns if it has refused another's log and its feeds are full, and is then relieved as before |
| By reasoning: a leader would hand over to a follower that had stored everything and applied little | A replica that replays says that it would rather not lead |

The threshold in service is high on purpose. A follower that acknowledges without applying gives its leader no sign of overload.

## The node's own chores in the way of a vote

`TestSlowDiskBesideCrash/slow-first` once had verdicts of 12.0 s. The first guesses were repeated elections, and a slow node that led. Both were wrong.
Two copies of the test on four cores gave 6.9 to 12.2 s in eight runs, of which two failed, and the worst had the same late reports as the first failure. No election was repeated for a vote that was being synced.
A verdict needs four syncs in turn: the one under way, the vote, the term's first entry, and its own. A group that was handed over just before the crash needs a fifth, since the answer to its pre-vote waits for that term.
What varied was how long a sync took. The log alone takes 0.17 s on that disk.

**The call for sweeps.** In the worst run, the first two syncs had 13.1 and 8.7 MB and took 3.8 and 2.0 s, although the load writes 1.4 MB a second. Those bytes were `NoteSweep` steps.
Some seconds after an import, a node tells every shard the new addresses, so a list of up to 256 KB was written 48 times at once. That it came by chance is by reading. A list of over 65,536 addresses is
replaced by a few bytes that mean all, so the burst needs a round that has only a few of a node's 16 shards, as when the node was busy for a moment. Any import of some tens of thousands of meters would bring it every time.

| option | outcome |
|---|---|
| Shorter lists in larger clusters | Not built. A sweep for all addresses repeats every failed trial |
| Store the list as differences | Not built. It would only halve the burst, and change a frozen format |
| A slow follower takes no entries while a second's worth is queued | Not built. It would bound any burst. But once it is needed it must skip, and snapshots on that disk cost more than the backlog |
| **A node has the shards store 65,536 addresses a second in all** | Chosen. The longest list now takes a second for each shard, and one of a thousand addresses is told at once |

**The roster.** With that change ten runs took 6.5 to 9.7 s, since syncs of under 1 MB still took 0.5 to 1.1 s. A log of every slow operation showed the roster being saved throughout the election.
It was saved for each newcomer and every 10 s, past the gate of the feeds, and each save is two commits of the file system's journal. On a slow disk it is now saved once a minute.

| two copies on four cores | runs | slowest verdict |
|---|---|---|
| Before | 8 | 6.9 to 12.2 s, with a median of 9.1 |
| With the sweeps paced | 10 | 6.5 to 9.7 s, with a median of 7.4 |
| The same, with nothing else on those cores | 4 | 6.5 to 7.1 s |
| With the roster put off too, and nothing else on those cores | 10 | 5.7 to 7.7 s, with a median of 6.2 |

A simulation shared the cores for part of the first two rows. `TestDeadlineWhenASlowDiskBecomesNeededAfterAnImport` stages the first cause on the fake clock. Before, 4 of 8 seeds took 9.7 to 11.8 s. Now 24 take at most 7.0 s.

A feed's first write still makes its folders in one turn at the gate, which takes four syncs. And an import itself can outrun such a disk, which then counts as failed.
