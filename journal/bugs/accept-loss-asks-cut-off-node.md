# `accept-loss` believed a node that was cut off, and overruled shards that served

**Found** by a model that tested the operator's tools on 03077ee7, as real processes.

**How it showed.** Two of five nodes were lost, and a third was cut from its peers. In one run of five, the command forced a shard that was serving on the other two. All 69 readings that it had acknowledged since the cut were lost.

**Cause.** The command counted on the client to ask a different node each time, but the dead nodes' turns all went to one.

**Fix.** It first asks every node whom it reaches, and then talks only to those that reach all running nodes. If there is none for 10 s, it refuses and names the sides.
The operator must then mend the network or stop one side.

**The first fix fell short.** With `--server` it asked only the named nodes, and naming the cut-off one still lost 36 readings on real processes.
It now asks every member as well, and then those that a newer topology adds. The same run is refused, and loses none.

**The same mistake elsewhere.** Each case was staged on five real nodes, before and after the fix.

- `remove` and `replace` barred a healthy node undrained, if they asked a cut-off node and the cut ended while they waited. `remove` also did so to a running node that was itself cut off. Both now drain a node that any member reaches, or that answers while they wait.
- `vouch` for the cut-off node, and through it, lost nothing before or after. A group still needs two of its three replicas.

**The limit.** A node that neither the command nor any answering member reaches looks exactly like one that is off. The operator's word that the lost machines stay off covers that.
A program that calls the API's `AcceptLoss` itself gets the view of the node that it calls.

**Tests.** `TestALossIsAcceptedOnlyThroughANodeThatReachesAllSurvivors`, `TestEveryMemberIsAskedThoughOneServerIsNamed`, `TestANodeIsUpIfAnyMemberReachesIt` and `TestANodeThatReturnsWhileGroupsWaitForItIsNotSpare`.

**The API.** `AcceptLoss` now makes the check itself. Every node that answers must hear all the others that do, and none that does not. A node that is cut off cannot tell that from the loss of all its peers, so the caller must also name the nodes that it gives up,
and the Go client leaves out any that answers it. `TestNoCallAcceptsALossAcrossACut` covers the node's part.
