# One design for five replicas and for keepers

## The problem

`consensus.Core` assumed three voters in many places. Two planned features change that: groups of five, and a *keeper*, which votes and stores but applies nothing. Built apart, each would add its own tests of size and role to `Core`.
This entry is about the shared base. [Five replicas](five-replicas.md) were then built on it, and [keepers](keepers.md) were tried.

## What is built

`core/quorum` has `Members`, `Ballot`, `Roster` and `View.Next`, which is the next change of membership. `topology.SizeOf` gives each group's size, and `Place` passes it on with the nodes.

| decision | why |
|---|---|
| Safety goes by `Members`, and never by the size | The log decides the members. Nodes learn of a new size at different times |
| Marks count only while no half has over three voters | Among five, three can admit a life that the witness never heard of |
| Blank votes go by the smaller half: one of three or four, two of five | A unanimous election must meet each majority in a replica with a log |
| Only a group of three demotes without a successor, or widens | Five outlive two faults without either |
| A voter that is behind is promoted if the majority stays as it is | That was the rule for a third voter, and holds for a fifth |
| `Health` is an interface, and not a table | A leader decides at each tick, and a table would read Raft's progress of every member each time |

The simulation now adds up a checksum of every message that its runs send. With `-seeds 600 -first 44000000`, all 237 sweeps, of 10,399 runs, had the same sum and counts before and after the move.
[Two rules](two-bad-disks.md) were then changed on purpose.

## Votes and duties are separate

A replica has a vote or not, which the log decides. It also has a *duty*, which is to be hot or to keep, and which the topology decides. `quorum` need never know of duties, so a keeper changes no proof about the log.

| layout | hot | keepers | tables in memory | after two failures |
|---|---|---|---|---|
| Three, as today | 3 | 0 | 3 | It waits |
| Three with a keeper | 2 | 1 | 2 | It waits |
| Five | 5 | 0 | 5 | It serves |
| Five with keepers | 3 | 2 | 3 | It serves, since one hot replica is left |

So a group needs `Tolerance(size) + 1` hot replicas, each in another zone. They are the first of its placement, and the leader and its heir are among them. A keeper holds all the files, unlike a witness, so it can become hot without a snapshot.

## What keepers would need

This is the list for keepers that are sent files. A simpler kind [was tried](keepers.md), and that entry says why neither is the default.

1. A count of hot replicas in `quorum.Placement`, from the topology. `topology.Leaders`, the heirs and clients' streams choose only among those.
2. A keeper applies the changes of membership and nothing else, as a replica with a gap does. If it has the only log that can win, it leads until a hot replica has that log, by `couldPassOn` and `relief`. Those test `gap != nil`, and should test whether the machine stands still.
3. A keeper counts as whole only from the point of the files that it has been sent. It trims its log only behind them, so that files and log always make a full copy. `backed` then holds as it is.
4. Sending finished segments and tables as bytes, and again after an erasure rewrites them. At a split a keeper cannot divide the state, so its children begin as `MissedBirth`, by snapshots.
5. A bound on the standby's lag, since the leader and a keeper commit without it. Admission should count that lag.
6. `Health` must say who is hot, so that `Next` takes no hot voter's vote before its successor is loaded. A keeper that survives an accepted loss must load before it knows whether it is damaged.
