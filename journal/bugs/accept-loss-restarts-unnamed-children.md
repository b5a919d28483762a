# Accepting the loss of a sealed shard also emptied its children

**Found** by a tester, which was a model, while it tested the operator's tools on 8a898b7b.

**How it showed.** Three nodes were down with a sealed shard and both its children. The operator accepted the loss of the parent alone. The children began again empty, and overruled the returning nodes: 150 of 1,200 readings were gone.

**Cause.** The empty parent was split again, and began each child that no node in touch had, in its own new lineage.

**Fix.** If the topology says that the children have served, a parent with no sessions begins neither. They wait for their nodes, or for their own loss to be accepted.

A parent that survives from before its split still begins them. What the operator gave up there includes the split, and so breaks no promise. Leaving them out would throw away the survivor's sessions and counters.

**Cost.** `accept-loss` may have to be run once more, for children that it did not list at first.

**Test.** `TestAParentThatBeganAgainEmptyBeginsNoChildThatHasServed`.
