# A mark that was left on another machine

## The problem

A node runs on machine X, then on Y, and returns to X with the disk that it left there. The mark on X matches that disk, so the node counted as current, and elected a leader with a
node that was behind. The only guard was a peer that had itself heard the life on Y, and still remembered it. A peer that knew nothing counted as agreeing.

`TestMarkLeftOnAnotherMachineDoesNotCount` lost a reading in every run. On real processes of d50e014, `TestReturnToAnEarlierMachine` gave 645 readings at two offsets, and the cluster did not recover in time.
The random runs had never brought an old mark back.

## The idea

A life with no mark takes entries only after an election in which every other voter voted. So that election can tell both of them, even across a cut link. Three rules follow.

1. A candidate names each new life that it will let follow.
2. A voter keeps those names before it answers, and a replica that is catching up gets them from its leader.
3. A mark counts only beside a voter who would know of a later life. One who knows nothing does not count.

## Options

| option | outcome |
|---|---|
| Each voter stores one boot for each member, on disk, with its vote | Not built. A record has no room for it before level 3, so the fix would wait for the final upgrade. And "the last boot named" is overwritten when the old disk's own life is named by an election that then fails |
| No names: a mark counts only if the witness has seen no later term | Safe, and needs no new format. But a killed leader always misses an election, so its mark would never count. Kept as the rule for a witness that sends no roster |
| Put the names in the term's first entry | The voter that matters is the one that never gets that entry |
| Name a line of lives, which a mark passes on, instead of each life | Smaller, but it would no longer catch a machine whose memory was restored |
| **A short list of (node, life, term), kept in the mark, that says how far back it is complete** | Chosen |

The list need not be on disk. A witness's vote matters only if it is trusted or has a mark. In the first case its leader has told it everything, and in the second the mark has the list.
So nothing that is stored changes, and a node can go back to d50e014, which drops the new mark and starts as after a reboot.

The list travels as the one entry of a Hello or of an election's message. d50e014 parses entries in every kind of message, and Raft reads them only in an append.

One number, `from`, stands for every way in which a list can be incomplete: a reboot, a leader or candidate of the last release, entries that came before their leader's list, and more than eight names.
Each raises `from`, and a witness confirms only a mark that was proven since. The holder of the mark does the judging, so its disk is protected as soon as its own node is upgraded.

## What each rule is worth

Each was taken out in turn (`-run 'MarkLeft|RandomMoves|EverySequence|WitnessDisproves' -seeds 900`).

| rule removed | caught by |
|---|---|
| A candidate names its peers' lives | all four tests |
| It names its own | the random moves only |
| A witness that knows nothing does not count | the staged test, the random moves, the sequences |
| The roster is kept in the mark | the test of restored memory, the random moves, the sequences |
| The leader passes its roster on | the staged test, the sequences |
| A roster is dropped if the disk has voted since the mark | nothing at first. It needs the witness to move too, and to vote without getting an entry. That is now staged, and loses a reading |
| A mark is proven only by entries that were stored while trusted | nothing at first. Now `TestHalfACatchingUpProvesNoMark`, which loses a reading |
| In a joint change, a mark counts only if the candidate votes in the same halves | nothing at first. Now `TestNewVoterConfirmsNoMarkForTheOldVoters`, which loses a reading |

The last two came from reasoning. In every run that I could think of, a roster reached the old disk's node first, by a greeting or a pre-vote, and it gave its mark up.
The way to stage them was to leave no roster that names the other life. For the first, nine restarts push it off every list, and the old disk then fetches entries of a later term, but not all of them.
For the second, the only voter that saw it runs the last release, and the candidate is a new voter that missed that election. Both rules are needed.

`TestEverySequenceOfMoves` stands in for a model, and runs the real code. It plays every sequence of nine kinds of step (cuts, reboots, restarts, moves, a change of release), and then brings the old disk back.
It does not enumerate the orders of messages. The default depth is 3. All 59,049 sequences of depth 5 pass (`-depth 5`).

## What went

The boots of peers in the mark, the wait until every follower had heard a new boot before a node was ready, and the judging by hearsay. A Hello still names the earlier boot, for peers of the last release.

## What is left

A node that misses a `vouch` has not heard of the lives that it let in, so it counts as the one bad disk until it is back. That was already so where it was one of two voters.
Two needless waits were mended later: after [a kill in a vote](bugs/T6-killed-in-a-vote.md), and after [nine restarts](bugs/nine-restarts-void-a-mark.md).
