# If one pod restarted before the others while a cluster started on Kubernetes, the others deleted their first states

**Found** by a model, as a tester of release 0.6, with the real start script and no Kubernetes. Every `seed` succeeded, but no group got a leader, and two first states were gone from the volumes.

**Cause.** The two pods that still ran on empty directories learnt the topology from the first, and stored it. At their next start the script took them for members, and deleted their first states.

**Fix.** Storing a first state puts an empty file in place of the empty data directory. So the running node can store nothing, and cannot vote, and the next start uses the first state. The script no longer deletes one that it has not used.

**Also considered.** To use the first state whatever the node has stored would put back the disk of a node that may have voted. To stop the empty node would restart its pod before the later ones have their states.

**Test.** `TestPodsStartFromEmptyVolumes`, and the script of this name.
