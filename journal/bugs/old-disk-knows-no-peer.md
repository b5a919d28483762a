# A node whose peers had all left never rejoined

**Found** by a model that tested the core on 94be405.

**How it showed.** A node was stopped while the cluster moved to other machines. On its own disk, with a renewed credential, it never came back.

**Cause.** It refused nodes that its stored topology lacked, and asked its credential's servers only if it had no topology.

**Fix.** A node that hears no peer asks those servers every 3 s. It takes a newer topology that lists it, and is of the same restore.

**Test.** `TestANodeWhosePeersHaveAllLeftRejoins`.

**With an old credential.** It may name no present node. So once a node has heard no peer, and is dialled by one that it does not know, it answers the next caller as an [empty node](wiped-node-never-rejoins.md) does, and is sent the topology.
That caller has to dial again. `TestANodeOnItsOldDiskRejoinsThoughItKnowsNoPeer` shows it on real nodes.
