# Among five nodes with five replicas, three cut links stop imports for as long as they last

**Found** by a model, as a tester of the core. Release 0.6 has it too, if it is given five replicas.

**How it shows.** The links 1-2, 1-3 and 4-5 are cut, which is trouble at two nodes. Every shard takes reports. Yet `meters import` and a new subscription fail at every node, with "has a cut link ... ask another node".
They still did at twelve times `--dead-after`. Two other such sets of links did the same. With the link 4-5 sound they succeed, and so they do among four nodes with three replicas and two cuts. Nothing is lost, unless frames wait 72 hours for their keys.

**The promise.** docs/architecture.md, "A bad network": "After `--dead-after`, one end of a link is marked dead, so that commands reach every leader again."

**Cause.** Nodes 2 and 3 are marked dead, but go on leading two shards each. With no node to spare, a dead one stays placed, so `betterLeader` in internal/replica/consensus/leader.go hands over only to the preferred leader.
By the code, that is node 1 for those shards, which they take for fit by hearsay and cannot reach. Nodes 1 and 4 lead too, so no node reaches all leaders.

**Right.** A node that is marked dead sheds its groups to any usable voter, and then to a node that the metadata group's leader hears.

**Tickets.** Another tester read in the code that such cuts leave no node giving tickets. The simulation confirms it: none of the five gave one before `--dead-after`. One did long after it, and its import still failed. So that lead is this bug.

**No fix was tried.** It needs a change in how leaders are chosen, or a detour for commands, and neither could be tested well enough before the release.

**Tests.** `experiments/finds/testdata/core4/cut-links-stop-commands` and the simulation's `TestCommandsOutlastCutsAtTwoNodesOfFive` are expected to fail.
