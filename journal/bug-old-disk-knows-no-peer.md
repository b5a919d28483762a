# A node whose peers had all left never rejoined

**Found** by a model that tested the core on 94be405.

**How it showed.** A node was stopped while the cluster moved to other machines. On its own disk, with a renewed credential, it never came back.

**Cause.** It refused nodes that its stored topology lacked, and asked its credential's servers only if it had no topology.

**Fix.** A node that hears no peer asks those servers every 3 s. It takes a newer topology that lists it, and is of the same restore.

**Test.** `TestANodeWhosePeersHaveAllLeftRejoins`.

**What is left.** Its credential must name one present node, which `credential renew` sees to.
