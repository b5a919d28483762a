# Votes from replicas that remember nothing

## Problem

Six nodes lost power, and one came back on an empty disk after it had been marked dead. The topology had
placed its groups elsewhere, so it started none of them. But a group moves only through its leader, and after a
power cut a leader needs every voter. 11 of 48 shards stayed down.

The plain fix, that a node starts any group which asks for its vote, widens a second fault. Two former members
that had been wiped have no tombstone. They vote for a third that was left behind with the old membership, and it
wins unanimously beside the real leader. The simulation showed two leaders in one term in 8 of 10 seeds.

## Options

| option | result |
|---|---|
| An empty replica never votes | Breaks the promise that all three may restart with one disk wiped. Rejected on paper |
| Count at most one empty vote | Breaks it too, more quietly. A third voter is promoted before it is filled, so one wiped disk beside it makes two empty replicas |
| Also promote only a replica that has entries | Safe, but a group with two voters would not survive the loss of one for the whole of a snapshot's transfer |
| Tell them apart by the stored term | No: a wiped replica stores a term as soon as anyone asks for a pre-vote |
| **A new replica stores the leader's last membership change as its floor, and is promoted only then** | Chosen. The floor is committed, so it never blocks a rightful winner. It costs one sync, and no new field |

A replica with no log and no floor is then *blank* only if its disk was lost, and an election counts one such vote.

## What that nearly broke

A replica whose checkpoint is unusable discards its log, and so looked blank. Two such beside a whole third had
always recovered by themselves, and would now have waited for `accept-loss`. The log is still there when it is
discarded, so its commit index becomes the floor. Its last entry would be wrong: that may be on no other disk,
and the replica would refuse every candidate for ever.

## What is left

A former member that is restored from a backup cannot be told from a current one, and counts as the group's one
bad disk. So does a wiped former member beside a voter that is restored to a time when the group had two voters.

A heartbeat does not start a group, only a request for a vote. A leader can replace a silent member by itself,
and would otherwise send a snapshot to a node that it is about to remove.
