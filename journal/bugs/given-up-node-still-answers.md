# A node that was given up made `tail` repeat readings

**Found** by a model that tested named histories, on real nodes.

**How it showed.** A lost node was restarted every second, as the systemd unit does, while a job ran `tail --cursors`. The 50th run printed every reading since the loss again, and in a second try the 125th did. Without that node, 727 runs did not.

**Cause.** Such a node serves for about 0.1 s before it exits. Its topology lacks the loss, so `tail` took its cursors back to before it. By reading, the node could also end a reader or a holder, with the refusal of a history that it did not know.

**Fix.** A reader that jumps into an era in which it has been goes on from where it left that. A node refuses a history for good only once the metadata group has answered.
Having the node exit sooner would only have narrowed the window, and one that is cut off from the survivors never exits.

A client also kept its old topology after the restore of a backup of level 4, which has no history and so looked like an ancestor. Topologies are now ordered by their restores first. That was found by reading.

**Tests.** `TestAReaderThatRetracedByALostNodesTopologyGetsNoRepeat`, `TestANodeThatMayHaveBeenGivenUpEndsNoReader` and `TestALaterRestoreOutranksEveryHistory`.

**Open, as `lost-nodes-acknowledge`.** Two lost nodes that started while the survivor was down acknowledged 100 reports, which the cluster never had. Their disks are the same as after a plain outage of the third node, in which they must serve.
A station could remember the histories that it has heard of, and refuse such nodes. That was not built, and would not help one that has heard from no survivor. `TestLostNodesAcknowledgeNothingWhileTheSurvivorIsDown` shows it.

**Narrowed.** Each accepted loss is now in the list of barred nodes, which stations already save. A station refuses a node whose losses stop short of a sound node's. It is told even while it waits to be admitted.
`TestAStationThatHasHeardOfALossRefusesTheLostNodes` restarts the station in between. Commands and readers do not check, since they are how an operator reads the lost nodes' data.

**No fix exists for the rest.** Take two pasts. In one, nodes 2 and 3 lose power, then node 1 dies, and 2 and 3 return. In the other, a loss is accepted on node 1 before it goes down. If the station heard nothing from node 1 in between, then nodes 2 and 3 and the station have the same state in both, and get the same messages.
Promise 4 has them acknowledge in the first, when their marks or the operator's vouch confirm their disks, so they do in the second.

| tried on paper | why not |
|---|---|
| `accept-loss` waits until every station has heard | A gateway that is off would keep the cluster down, and one that is installed later has heard nothing either |
| A station keeps each report until all three replicas have it | The outage of one node would then fill every busy spool in three hours |
| The survivors ask the stations for all since the loss, as after a restore | A forwarder may have stored those readings from the lost nodes, and would store them again. A restore marks what was heard before it as in doubt, but lost nodes can acknowledge at any later time, so every reading would have to be |
| Two nodes serve only on a lease from the third | That is a quorum of three |
