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

**Lost nodes could return with a split that the survivor had missed,** of a shard that only they held. The shard is sealed, and the survivor's topology has no children for it.
On four real nodes, its meters' reports were then never acknowledged, `tail` ended with "there is no shard 11", and `status` said that every shard took reports. Nothing was deleted.

The shard's leader now has the metadata group take the children in, once they have leaders. Returning nodes can elect a leader just before a forced replica overrules them, so all of the shard's nodes must answer, and no node may have it in a later lineage.
The numbers below the children's may be those of other lost splits, and stay unused. 94be405 cannot read such entries, so this needs level 4.

The survivor's side must not have given the children's numbers to other shards. So after a loss or a restore, a split is refused while a shard waits, or while a node has a replica whose number is past the topology's.
The price is that a node which returns with the children of an overruled shard may have to be emptied before the next split.

Until the children are taken in, `status` calls the shard unavailable, with the problem `split_lost`. If they are lost too, its advice is to empty the shard's nodes and accept the loss again.

**Tests.** `TestLostNodesReturnWithASplitThatTheSurvivorMissed`, `TestALostSplitIsRegainedOnlyUnderUnusedNumbers`, `TestNoSplitIsRegainedWhileItsShardMayHaveGoneOnElsewhere`, `TestAfterALossNoSplitTakesNumbersThatMayBeInUse` and `TestStatusTellsOfASplitThatTheTopologyLacks`.

**Ending.** At level 5, `accept-loss` [gives up nodes and begins a named history](../named-histories.md), so no lost node brings back a topology, a shard or a split. That ended `second-loss-overruled`, whose test now passes unchanged but for the lost nodes being emptied when they exit.
The regaining of splits was deleted with its two tests. `split_lost` remains for a loss below level 5.
