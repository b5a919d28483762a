# Telling a restart from a restored disk

## The problem

Every start was suspect ([rejoin.md](rejoin.md)). So with one node paused, a second node's `kill -9` and restart stopped all
acknowledgements until the first came back. A kill during another's restart did the same, for the opposite reason: the
restarting node had been demoted within milliseconds. And after a power cut that one node never returned from, only
`accept-loss` helped, which forks the feeds although nothing was lost.

## What can show that a disk is whole

| option | outcome |
|---|---|
| A file written at a clean stop | A backup holds it too, and a kill writes none |
| The files' inode numbers and change times | A snapshot of the block device restores them |
| The log's last position, in shared memory | Says nothing of a lost checkpoint or a hole in the log, nor whether the last process was itself trusted |
| Each group's term, vote and last durable entry, in shared memory (chosen) | The check is on what was promised, so it needs to know nothing of files. It runs in the simulation |

An intact replica stays suspect, and is fenced as before. Only the weight of its vote changes. Making it trusted outright would
save an election at each restart, but then a false mark would make Raft panic even with all three nodes up.

## A mark can be stale

I first thought that memory could not be rolled back. It can: by a snapshot that includes it, or by moving the node to
another machine and later starting it on the first, whose disk and mark still agree. So does a run of the last release, which keeps
no marks. Three things narrow that.

- The file holds the kernel's boot id, and must be on a tmpfs.
- It lapses after 10 minutes without a process.
- Peers are witnesses. Each vote says which boot the sender knew before, and a boot that the mark lacks disproves it. Followers
  never spoke to each other, so they now exchange a Hello a second. With this rule taken out, all 10 seeds of its test lose a reading or elect two leaders.

What is left needs all of: memory and disk put back together, a second node that never heard the later life, and the third
gone. A snapshot of a *running* node was always outside the guarantee, since that process never restarts.

The first version named only the boot before the last one known. A peer that had not yet heard the new boot thus named the one before
the marked one, and disproved a true mark. Every local test passed, since each began with a first boot. An upgrade on separate machines showed it,
as a wait of 8 s. Messages now name both, and the simulation's test reboots each node first.

Judged group by group, the idle metadata group of a restored disk was rightly found whole, which `TestHiddenCommits` showed. That is safe, but
hard to explain, so a log that ends before any group's mark now spoils them all.

A mismatch overwrites the mark before the replica promises anything. Otherwise a newer copy, put back afterwards, would match and lack that promise.

[rosters.md](rosters.md) replaced this witness. What is left above needed no restored memory at all: a machine that the node had left merely had to stay up.

## When to demote

[demotion.md](demotion.md#ten-minutes-not-five-seconds) has since moved both times to 10 minutes, unless another member takes the vote.

Demotion lets the two that remain restart on any disk. Its price is that neither can then be lost before the third is back,
and no protocol has both ([rejoin.md](rejoin.md#what-stays-open)). Marks do not change that, since a rebooted machine has none.
So the time of demotion only chooses which double failure waits.

| the first node | was | now | why |
|---|---|---|---|
| Its process is gone | at once | 10 s | It is probably restarting, which takes 5 s at 27M meters, and will have its mark |
| It is silent | 10 s | 5 s | Its machine is probably down. A pause of a few seconds should still cost no vote |

One case got worse: a process dies for good, and within 10 s a second node restarts with no mark. That used to serve, and now waits.

## The operator's word

`cluster vouch` makes the survivors intact. That alone was not enough. Power never fails at one instant, so the node that
stays away may be one of only two voters, or the group may be halfway through a change.

| option | outcome |
|---|---|
| The remaining voter decrees itself the only one, as `accept-loss` does but with no new lineage | Not built. Two commands on either side of a partition would commit different tails in one history |
| The survivors count all three members as voters, win an ordinary election, and commit that membership (chosen) | Every quorum of the neighbouring memberships meets every two of the three, so it is plain Raft |

The absent node still believes in the old two voters. Until it is back or removed, it therefore counts as the group's one bad disk. That
is why the survivors never widen by themselves.

## Checks

Random runs now end processes with their machine or without, so old, empty and damaged disks meet true marks. A mark that is never renewed, and a
vouch for a bad disk, are planted bugs, and each loses a reading within the default 300 seeds. On the last release
`TestRestartBesideAnAbsentNode` and `TestKillDuringARestart` never serve. They now do 0.9 to 1.8 s after the start.
