# An overruled node brought its topology back

**Found** by a model that tested the core on 94be405.

**How it showed.** The survivor of a loss had missed four changes of the topology. The operator accepted the loss and replaced a node. When a lost node returned, the new node vanished from the topology, and every shard stopped.

**Cause.** Nodes take any topology with a higher version, and the versions after the loss went on from the survivor's.

**Fix.** A change that the survivor makes alone, and every change by a metadata group that has been forced, raises the version to the time in milliseconds. A restore does the same: it used seconds, which a burst of changes can outrun. Clients and the last release need nothing new.

The version does not jump at the accepted loss itself. Until something has changed, a returning node's newer topology is the better one, since it has the revocations that the survivor missed. Putting the lineage into the version was rejected: a restored cluster's metadata group begins in lineage 0, under a version that may have a higher one.

**Test.** `TestAnOverruledNodeBringsBackNoTopology`.

A metadata group that began again on other nodes still took the time in seconds, which in a restored cluster was no jump at all. It now takes milliseconds too, as `TestARegrownMetadataGroupOutranksTheChangesThatItMissed` shows.

**Open, as `second-loss-overruled`.** After a second accepted loss, or one in a restored cluster, the order rests on the clocks: the survivor's must not be behind the lost nodes' last change. If a lost side that had been forced before goes on serving and changes its topology later, its topology wins too.
No choice of version mends that, since the survivor's state is the same whatever version the lost side has reached, and the last release's clients go by the version alone. `TestAnOverruledNodeBringsBackNoTopologyAfterASecondLoss` shows it.

**Open, as `lost-nodes-return-split`.** Lost nodes may return with a shard that only they held, and had split without the survivor's knowledge. The shard is sealed, and the survivor's topology has no children for it.
On four real nodes, its meters' reports were then never acknowledged, `tail` ended with "there is no shard 11", and `status` said that every shard took reports. Nothing was deleted.
The children cannot simply be taken in, since the survivor's side may have given their numbers to other shards. No fix of that was tried. `TestLostNodesReturnWithASplitThatTheSurvivorMissed` shows it.

`status` went by the topology alone. A replica now names any children that its node's topology lacks. If the leader does, and the answering node's topology lacks them too, the shard is unavailable with the problem `split_lost`. `TestStatusTellsOfASplitThatTheTopologyLacks` checks that.
The advice is to empty the shard's nodes and accept the loss again. The four-node test follows it, and then gets a reading from each of 60 meters. It costs what only those nodes hold, which stays in the directories that were moved aside.
