# If one pod restarts before the others while a cluster starts on Kubernetes, the others delete their first states

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault. One pod starts again between its `seed` and the end of the other two, because its container restarts or `kubectl delete pod` reaches it first. The script runs the real `start.sh` with no Kubernetes.

**How it showed.** Every `seed` succeeded, but no group gets a leader, and two nodes "are empty". Their first states are gone from the volumes, with no message. The manual blames a step that was left out, and advises `accept-loss`. By the code, a new `seed` is refused, since the pods are "in a cluster already".

**Cause, mostly from reading.** The two pods that still run on empty directories learn the topology from the first, and store it (`Open` in `internal/server/layout/layout.go`). At their next start `deploy/kubernetes/start.sh` sees `data/topology`, and runs `rm -rf "$first"`. With more nodes than replicas, some shards would have no copy left in any pod, and `accept-loss` would empty them. That was not run.

**What would be right.** A pod that has been given a first state uses it, or stops its empty node at once. The script never deletes a first state that it has not used.

**Test.** `experiments/finds`: `TestFinds/early-pod-restart-drops-first-state`, which is expected to fail.
