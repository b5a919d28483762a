# Named histories

## The problem

`accept-loss` gave up groups, and let the lost nodes return. Two histories then met, and were reconciled by the clock, for the topology, and by 20 random bits, for a shard.
Seven known issues came from that, or from restores that could not be told apart, and each had a test that was expected to fail. A review proposed to give up nodes instead.

## Nodes

A restore or an accepted loss appends a `History` to the topology: a random name, its first era, the survivors and the groups. `docs/replication.md` has the four rules.

| considered | why not |
|---|---|
| Store the new name on every node, and switch in a second round, as the review proposed | A node that has only stored it can go on with returning nodes while another has switched. To prevent that it must already refuse them, and then the first round is the switch. So there is one round, and a listed survivor that missed it follows when it meets one that did not |
| Draw a new `restore_salt` | It says that two nodes differ, but not which one must stop. Nor does it let a survivor on an old disk catch up |
| Record the history in the metadata group's log | That group is often one of those that wait |
| Let a later history's topology replace an earlier one's whole | A survivor's log may end with a revocation that it has not applied, and the group may be committing changes meanwhile. So the list of histories and the rest of the topology are merged apart |
| Have a lost node ask for the topology every few seconds | Two lost nodes hear each other, so neither would know to ask, and a removed one gets no answer. The refusal itself now carries the list, so a node learns at its first dial |
| Have a lost node store that it was given up, or wipe itself | If the survivors are lost next, its disk is all that is left |

The node's id is not enough for the step that `finalize` makes in an unnamed restore, since a rehearsal has the same ids. There a node follows only from the very version that was named.

A node that had lost only its `topology` file would have joined like an empty one, with its old replicas. So the name has a small file of its own.

Each history takes an era, and JSON holds only 31 exactly. The command used to force empty replicas every 2 s until they agreed, which would have taken up to 45. It now forces a group once, when all its replicas exist.

**Cost.** A node that was merely down must be emptied, and a loss can no longer be accepted for only some of the groups that wait for a node.
