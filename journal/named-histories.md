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

## Cursors

Each batch gives the name of the history that its era belongs to, and a cursor must bring that back. `client.Place` keeps the cursors, and for each shard the eras that the reader has been in.

| considered | why not |
|---|---|
| One name for all of a consumer's cursors, as the review proposed | A reader that only looked at a wrong restore would have its untouched cursors renamed, and then refused by the right one |
| Refuse every reader that is no witness | One backup that is restored twice would again stop `tail`, which was a fixed bug. With the end of each era it can go back instead, and a property test shows that it then gets each record exactly once |
| Let the forwarders go back in the same way, and delete the forks that a restore admits | A table's cursors must never fall: several forwarders share them, and jobs load by them |
| Admit a witness by its exact cursor | Every reader that had caught up has the same one |
| Accept a cursor with no name | Programs that store one number would still skip a newer backup's readings in silence |

The end of each era is also what a restore lacked for counting a witness's readings, so one record serves both.

Cursors that an earlier release stored have no names. The tools take them to be of the cluster that they first meet, once. A forwarder that may not add columns to its cursor table did so at each start, and [now waits](bugs/confirmation-of-another-history.md).

**Cost.** A program that stores only offsets stops at its first reconnection after a restore or an accepted loss, until it stores the names too.

## Two survivors

The review proposed to vouch for any two credible survivors, and to delete the fetching of logs. Only damaged ones vouch, and the fetching stays.
A survivor with a gap may be unable to elect anyone, and former members fetch too. And an operator who accepts a loss instead of vouching doubts a disk. If that disk's newer copy were put back later, only a new lineage would show that its entries conflict.
