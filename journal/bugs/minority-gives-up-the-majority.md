# Two nodes that are cut off with the metadata group mark the other nodes dead

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault. A partition outlasts `--dead-after`, and the small side has two of the metadata group's three nodes.

**How it showed.** The topology places every group on three nodes. After the cut has healed, 34 of 66 replicas have moved for good, against 23 when the right two nodes are marked.

**Cause, mostly from reading.** `hearsay` (internal/core/fitness/peers.go) counts only the nodes in reach, and `Judge.Decide` (internal/core/absence) never asks whether those are most of the cluster.

**What would be right.** Mark no node for a silence that only a minority reports, or correct the manual.

**Test.** `experiments/finds`: `TestFinds/minority-gives-up-the-majority`, which is expected to fail.
