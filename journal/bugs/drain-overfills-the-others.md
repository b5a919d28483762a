# `cluster drain` and `remove` could give the other nodes more than their memory holds

**Cause.** The rebuild of a lost node and the change to five replicas asked `space.Overfilled` first, but these two did not. So `remove` even began the very rebuild that the guard was holding back.

**Fix.** `checkGrowth` judges all three changes by the placement that they would give. A node that is marked dead has usually lost its replicas already, so its removal moves nothing and passes.

The replacement of a node that is down is never refused for memory, since the newcomer takes over its replicas. That is the road for a lost or stolen node, and it bars that node before the new machine exists. So no `--force` is needed.

**A trap.** A running node is replaced by an add and then a drain. Against the placement after the add, that drain gives the others more, and so a full cluster could not have moved to larger machines.
A node therefore counts as having room for as many replicas as it holds now, by its status.

**What remains.** A node with no replica cannot tell how many fit, and is taken to have room.

**Test.** `TestANodeIsDrainedOnlyIfItsReplicasFitTheOthers`, `TestALostNodeWhoseReplicasDoNotFitIsReplacedAndNotRemoved`, and for the trap `TestARunningNodeOfAFullClusterCanBeReplaced`.
