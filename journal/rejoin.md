# Rejoining on an old or empty disk

[two-bad-disks.md](two-bad-disks.md) closes the argument for five voters, and corrects the rules for pre-votes and unanimous elections.

## The problem

Raft assumes that a disk never forgets. Operators restore backups and replace disks, and a node
cannot tell that its disk is old. If votes are counted as etcd's Raft counts them, the simulation loses an
acknowledged reading within the first ten seeds of the rollback test. And a follower whose log is
shorter than the leader remembers panics (`tocommit(5) is out of range`).

Two further demands rule out simply waiting for everyone: a restart with another node long dead must
recover by itself, and so must a power cut.

## Options

| option | outcome |
|---|---|
| A fresh Raft id at every start, promoted by the others | Not built. Each restart is a membership change in 49 groups. That needs a quorum, so a power cut and a restart with one node dead each need a protocol of their own that changes membership without one. |
| A suspect replica does not vote until it has caught up | Not built. After a power cut nobody may vote. |
| Keep the id; a suspect vote counts only in a unanimous election; demote dead voters | Chosen. Both hard cases become ordinary elections: three of three, and two of two. |

## What each rule is worth

Each rule was taken out in turn, and the tests run at `-seeds 600` (1,500 for the last two).

| rule removed | how it showed |
|---|---|
| the fence | Raft panics, rollback test, seed 14 |
| the fence uses the boot known before the campaign, not the latest | the same panic, seed 17 |
| trust needs a durable entry, not only the fence | lost reading, random seed 117 |
| the commit index is stored with the entries | lost reading, random seed 485 |
| telling others of the last applied change | never elects again, rollback test, seed 101 |
| no repeated grant | two leaders in a term, rollback test, seed 35 |
| a grant names the candidate's boot | two leaders in a term; staged test only |
| the tombstone's floor | lost reading; staged test only |
| a restarted sole voter does not campaign | two leaders in a term; staged test only |
| a pre-vote stores the candidate's term | the invariant's own check, seed 65; no loss was ever seen |
| suspect votes need unanimity | lost reading, rollback test, seed 9 |
| joint changes | lost reading, rollback test, seed 66 |

The simulation passed its first 8,000 seeds, which proved less than it seemed: of the rules above,
at least four could be removed with no test failing. Three needed checks on messages rather than on outcomes,
or a staged coincidence. The fourth, joint changes, needed one node to be left behind at a step of
the change before the rollback.

The pre-vote rule came from reasoning, not from a failure. B votes for X in term 9 and loses its
disk. Another node fences B in term 8 with a quorum that leaves X out, which four nodes in a move
allow, and commits with B. X then gets its last vote, and wins without that entry. If a winning set
must store term 8 before anyone enters 9, the fencing election cannot be lower than 9. For the same
reason a leader that re-elects itself steps down in its own term; the first plan skipped one.

Voters are limited to three because the argument for five, with two disks going bad one after the
other during one election, was not closed.

## What was found

- **Ready came too early.** A node that returned while its own demotion was in flight reported ready.
  Stopping the next node then left the group with one of two voters. The rolling restart scenario
  failed on about one seed in four.
- **A handover could take 0.6 s.** In one of 6,666 runs a successor abandoned its election because it
  learned of a committed change. A leader that applied its own removal also named no successor.
- **Needless snapshots**, seen only on real processes: 2 of 49 groups after a restart under load. A
  follower answers a late message of an old term with index 0, and a probing leader takes that for
  an empty log.
- **An empty node could overrule a healthy group**, if forced while cut off. It now needs every
  placed member to be present and empty.
- **A forced group's only voter, restored to an older disk, led its own terms again.** At first it
  could campaign once every placed member had reported a log no longer than its own, and the failures
  (1 run in 10,000) were put down to the test, since nothing is acknowledged in that state. That was
  wrong. A longer run delivered a snapshot from the voter's earlier life after that check, and the
  group never healed. Starting a new lineage by itself would be a destructive step that nobody asked
  for, so it now waits for the operator's command again. That is less code, and the test has no exception.
- **Replicas emptied by a forced recovery elected a log from before it**, under the membership that
  it had set aside (1 run in 20,000, after the survivor's log was damaged). They now get a floor too.

## What stays open

[demotion.md](demotion.md) has this as a proof.
With voters A and B, if B dies for good and the demoted C returns, A holds every commit and could
seemingly go on with C. It may not. Suppose it does, and its disk is then restored to before that
moment while C is away. B, which was only cut off, sees exactly what it would see if A had merely
restarted with C long dead, and elects: one bad disk has lost writes. A protocol can recover from
either case unaided, but not from both, and the plain restart is the common one. To keep the window
short, a returning node is promoted as soon as it follows the leader, not when it has caught up. A
third voter that lags can never hold up a commit.

## Raft's timers

etcd draws its election timeout from `crypto/rand`, so a seed could not repeat a run. The core ticks
Raft only for heartbeats, and keeps the election, lease and quorum timers itself. That also lets
voters campaign in a fixed order, 100 ms apart. Stepping down, raising the commit index and taking a
snapshot are all done by building a new `RawNode` on the same log.

## The rules as built

A replica's Raft id is its node's id. At each start it draws a random *boot* number. Every message
carries the sender's boot and its standing:

| standing | from | it may |
|---|---|---|
| suspect | its start | vote, but the vote counts only if everyone votes alike |
| fenced | the first message of a leader whose campaign began after it knew this boot | also take entries |
| trusted | an entry of that term or later is on its disk | also vote as part of a majority |

| rule | reason |
|---|---|
| A vote or pre-vote is won by a majority of trusted voters, or by all voters, in each half of a joint membership. | Either set meets every earlier majority in a replica that has forgotten nothing. |
| Any other vote than a trusted one counts only from a life that the candidate knew before its campaign. | Disks that go bad one after another must not add up to a unanimous vote. |
| An intact replica's vote counts as a trusted one's. It is fenced like any other. | It has forgotten nothing. |
| A mark shows a replica to be intact only beside a voter whose [roster](rosters.md) reaches back to it, and names no later life. | The replica may have run on another machine since. |
| A leader that hears of a new boot lets its proposals finish, and has itself elected again. | That ends any term the replica has forgotten, and the leader's stale record of its log. It takes two round trips and two fsyncs. |
| A voter grants one request a term, and the grant names the candidate's boot. | A candidate on an old disk must not win the same term twice. |
| A replica that is asked for a pre-vote first stores the candidate's present term, and gives no further vote in it. | No vote that a bad disk forgot can then be for a term above that of the election that fences it. |
| Voters change only through joint memberships, and each record holds the commit index. | An election under an outdated membership still needs a replica that knows better. |
| Replicas with no leader tell each other of the last change that they applied. | The best log may lie with one that never heard of its promotion. |
| A sole voter that restarts does not campaign if the group should have more. | Nobody could tell it that its disk is old. |
| A dropped replica leaves a tombstone with the end of its log, and never votes for less. | Emptied nodes must not elect one that was left behind. |
| An election counts at most one *blank* vote, from a replica with no log and no tombstone. A new replica stores the last membership change before it is made a voter, and one whose checkpoint is lost stores what it had committed. | Former members that were wiped must not elect it either. |
| A node starts any group that asks for its vote, wherever the topology has placed it. | A group moves only once it has a leader. |

To move a group, the leader adds the new node as a learner, waits until it is within a second of
the commit index, swaps it for the old voter, and removes that one. A leader that is to leave, is
being stopped, or whose disk has been stalled for 2 s, hands over first.

Time is counted in ticks of 50 ms that the process really receives, so a pause or a shortage of
CPU is not blamed on a peer. Heartbeats never wait for a disk. A group's timeouts count only once the node has
[lost the peer](one-verdict.md). So an overloaded node keeps its groups. Of two candidates that
grant each other a pre-vote, one gives way, so long round trips split no votes.

A replica serves consumers only while it is *current*: trusted, in touch with a leader, and less than 256 entries
and 2 s behind. Its status expires after a second without a turn, whatever has blocked it. Its streams end a
second later, or when one read has waited 3 s for the disk, and consumers go on at another replica.

| timer | value |
|---|---|
| heartbeat | 100 ms |
| a follower refuses pre-votes | until it has lost its leader |
| first campaign after the leader falls silent; the next voter's | 400 ms; 100 ms later |
| first campaign after the leader's process is known to be gone | at once |
| a leader that hears from no majority steps down | 800 ms; 2 s if its commits were already slow |
| any of these, for a node that is late rather than silent | 2 s |

### Accepting loss

1. The reachable replicas compare logs for a second. Nothing happens if any of them has a leader.
   An empty replica goes on only if every placed member answers and is empty too.
2. The one with the best log becomes the only voter, under a new *lineage* (the high half of the term).
3. Every other replica, whenever it hears of that, saves a snapshot of itself in `set-aside/`,
   empties itself and is rebuilt. The node raises an alert until the operator deletes those files. No command reads them.
4. The group acknowledges again once it has a second voter. A shard's first entry then is a *fork*, after which
   its offsets jump past any that were lost.

### How it is checked

A random run is 20 s of crashes that drop unsynced writes, with the marks or without, power cuts, pauses, one-way partitions,
stalled, slow and full disks, moves, and old, empty and damaged disks, some timed just after a vote or a change.
It fails if a term has two leaders, replicas differ, an acknowledged reading or verdict is missing,
a reading is delivered twice, or the group does not heal unaided. Runs that also accept loss at
random make the same checks within each lineage, and may lose only what that lineage's survivor lacked.
The runs must catch six planted bugs: an acknowledgement before fsync, a vote before catching up, a mark that is never renewed, a vouch
for a bad disk, dedup outside the log, and a survivor that drops the end of its log.

A long run (`-seeds 9000 -first 8100000`) broke no promise in 9,000 random runs on a toy machine, 6,000 on the real shard, 3,000 that also
accept loss at random, 4,500 that vouch at random, and 18,000 rollbacks across membership changes. It fails on one verdict of 8.0003 s, in a test that allows 8 s. After [slack.md](slack.md)'s changes the same seeds took at most 7.6 s.
