# The argument for two bad disks

## The problem

[rejoin.md](rejoin.md) limited groups to three voters, since nobody had closed the argument for disks that go bad one after another during one election. A trial of 2,000 random storms with five voters had lost nothing.
I tried to write the proof, and it failed in two places. The model then found both, so the rules were wrong, and not merely unproved.

## Two holes

**A pre-vote left its term open.** X asks for pre-votes for term 9, and B and D store term 8, with no vote in it. B votes for X in 9, and its disk is restored. C can still win term 8 with D's vote, admit B, and commit with it. D then hears X's request, and X wins without that commit.
That takes one bad disk, and a quorum that leaves X out. Five voters have one, and **so does a group of three while it moves.** Both are now staged on the real code, in `replica/simulation/stale_test.go`, and each elected a leader that lacked a commit.
A replica now spends its vote in the term that a pre-vote has it store. That costs no sync in a usual failover, since an entry of the term already rules out a vote in it.

**A unanimous election could collect its votes over any length of time.** Y wins a term with B and D. B forgets, gives C its vote in the same term, and catches up. Then D and Y forget, and do the same. C has every vote, and the term has two leaders.
Now a vote that is not trusted counts only if the candidate knew of that life before it campaigned. A node that restarts in the middle of such an election costs one more round. Only this rule is staged on the real code, and not the whole story.

## The argument

Let at most f of 2f+1 disks be bad at a time. A replica has *closed* a term if it can give no further vote in it, or in any earlier one.

1. Once anybody is in term T, every election that begins later and is won has a term of at least T. A majority closed T−1 first. One of them that has forgotten that and is trusted again holds an entry of a later election, whose term is at least T−1 by induction, so it has closed T−1 again.
   A trusted majority meets them. A unanimous election has all f+1, and those of them that are bad were all alive when it began, so there are at most f.
2. So a replica that forgot a vote or an entry of term T is admitted only in a term of at least T. Once it is trusted it holds that winner's log, and cannot vote in T again.
3. Every winner meets every majority in a replica that is not bad as it votes, by the same count as in 1. With 2, that replica honours all that it ever promised. Raft's own proof does the rest.

## The model

`core/quorum/model_test.go` visits every order of pre-votes, votes, appends and lost disks, and asks the real `Ballot` how many votes of each kind win. It allows more than the code does: an election has no candidate that could step down, pre-votes from all rounds add up, and a message may reach any later life.
It leaves out steps that only bind a voter, such as a plain restart, or a restore to any disk but the oldest.

| voters | bad disks | rule taken out | states | result |
|---|---|---|---|---|
| 3 | 1 | | 8,595 | safe |
| 5 | 2 | | 697,908 | safe |
| 5 | 3 | | 948,358 | two leaders |
| 5 | 1 | a pre-vote spends the vote | 112,168 | a lost commit |
| 5 | 2 | a later life's vote is void | 1,117,063 | two leaders |

Those have three elections in two terms, and `-elections` and `-terms` raise that. Five with two bad disks are also safe in three terms, which takes 10,686,072 states. The first version did not end in 45 s. Sorting the elections as well as the voters, and leaving out the binding steps, brought it to 1 s.

**It does not cover** changes of membership, marks, gaps, or more than one entry in a term. Other tests in that package check every pair of quorums across a change, and the simulation has the rest. In a mixed cluster, a node of level 4 still has both holes.
