# Why a shard may wait for the node that failed last

## The problem

Promise 4 was meant to have one exception: machines that restarted, whose disks nobody can vouch for. It had a second.
Node C is away long enough to lose its vote, B is lost, and C returns. A and C are a majority, neither has restarted, and they wait for B.

## It cannot be removed

Two things are wanted of a group of A, B and C, in which C has been away for long.

1. A reboots, on any disk. A and B go on. The first release does this.
2. B is lost, and C returns with its memory. A and C go on.

No protocol does both and survives one restored disk. Compare two runs, which begin alike with C away.

| | first run | second run |
|---|---|---|
| at time t | A loses power | B is cut off. A's disk is copied |
| then | | C returns. A and C cannot tell a B that is cut off from one that is lost, so by 2 they go on, and acknowledge a report |
| then | | C is cut off. A loses power, and its disk is restored from the copy |
| at last | A starts, and reaches B | A starts, and reaches B |

At the last step A has the same disk and no memory in both runs. B has heard nothing since t in both, for as long as we like, so no clock helps. They must
therefore act alike. By 1 they go on in the first run. So they do in the second, without the report, though only one disk was ever bad.

`TestGoingOnWithADemotedNodeLosesWrites` plays the second run, with `cluster vouch` standing for any rule that gives 2. Every seed breaks a promise.

## Ways round it that fail

| idea | why not |
|---|---|
| A's mark records that it went on with C | The reboot takes it |
| A goes on with C only if B's port refuses connections | A firewall or a proxy says the same of a node that is running. Safety would rest on the network |
| B trusts a rebooted A only after a short silence, and A and C wait longer than that | Safe if clocks keep pace, but a reboot takes a minute and the promise is 10 s |
| B agrees as it stops | Covers only an operator who stops one of two voters, and a planned restart of both would then wait |
| Ask a witness outside the group | A cluster of three has none. A larger one replaces C after a minute anyway |
| Give 1 to A and 2 to B | Half of each exception |

## Which to keep

| | serves | waits |
|---|---|---|
| Never demote | 2 | Any reboot while another node is down, even for weeks. Only an operator or the dead node ends it |
| Demote (kept) | 1 | 2. It ends by itself when the node that failed last returns, on any disk |

Never demoting is one line less, and would leave a single kind of exception. But three nodes with one down is the state that this service is sized
for, and a short loss of power would then need a person. It would also take back something that was released.

## What could be removed

The proof needs C to be out of everyone's reach. Two kinds of voter were demoted though they were not, and the loss of one more node then stopped a shard
whose majority had been up throughout. Each failed all 10 seeds of its new test.

| the voter | now |
|---|---|
| Has a full disk, and takes no entries while the others suffice | Keeps its vote. It still answers, and takes entries when it is needed |
| Has only its link to the leader cut | Keeps its vote while it answers the other follower, who says so in each reply to a heartbeat |

The second has a price. If the other follower or the leader *reboots* during the cut, the group may wait for the link, where it used to serve.
That is the exception that was meant to stay. A node that others hear, and that hears nobody, is still demoted: only an answer to a greeting counts.

## Ten minutes, not five seconds

The proof says that one of two waits must stay. It does not say when one should be traded for the other, and 5 to 10 s was the worst moment. A node that has been away
for so short a time is most likely paused, cut off or restarting, and will return with its mark. With real processes, a node was killed, and came back 15 s later as a second was
killed. No machine had restarted, and no shard served until the second was back. `status` then advised `accept-loss`.

| option | outcome |
|---|---|
| Let the survivors give the vote back | Loses writes, as above |
| Never demote | A node that is dead for weeks would make every reboot wait |
| About 45 s, for marks too, so that every test that waits for a demotion stays as it is | Only moves the fault, and a restart that takes a minute would count as a reboot |
| **As long as a mark lasts, unless a spare member takes the vote** | Chosen. Past that time the absent node's vote counts only in a unanimous election, so it is worth little |

The price is that a machine which reboots in those 10 minutes waits for the absent node, or for `vouch`. `TestOldDiskBesideAnAbsentVoter` plays that.
`--keep-vote` sets the time, since the better choice depends on which double failure a site has more often. It also lets the tests that begin with a demotion keep their steps and limits.

The old timer ran from the start of the leader's term. Over ten minutes leaders change, so it now runs from when this replica last saw the voter serve, in any role.
A replica that restarts begins again at zero, which errs towards keeping the vote.

**The advice.** The node that returned had not heard of its demotion, counted two votes of three, and said "electing a leader". A Hello names only the last change that its sender applied, and not the voters.
That is enough: a replica whose log lacks that change knows that its own count means nothing. `status` itself needed no new rule.

**The choice of nodes.** `vouch` took the view of whichever node it happened to ask. It now takes the view in which most groups would serve, and from that the nodes that say that they would go on.
