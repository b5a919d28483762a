# After an accepted loss among five, a survivor can fill its disk, and `cluster discard` refuses to free it

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Rarer. Three disks of five are lost while unconfirmed readings take a little under half of each disk, and the loss is accepted.

**How it showed.** The second survivor waits "for room on this node's disk" for good. The advised `cluster discard` fails with "nothing was deleted, since node 2 is not ready". With one shard it stays at "discarding this replica's data", and fills its disk again every second or two.

**Cause, mostly from reading.** `Group.setAside` (internal/replica/checkpoint.go) writes each replica out unpacked, even one that has nothing which the best lacks, so its new copy does not fit beside that. `PeerService.DiscardSetAside` (internal/server/admin/erase.go) serves only a node that is ready, which this one cannot become without it.

**What would be right.** Delete the set-aside snapshots of a node that is not ready too, and let the operator's word end a copy that cannot fit.

**Test.** `experiments/finds`: `TestFinds/set-aside-never-fits`, which is expected to fail.
