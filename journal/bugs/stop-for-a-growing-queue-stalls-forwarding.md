# A forwarder that stops while a gateway is still beyond its pace holds up every other gateway's readings

**Found** by the fixer of [stop-for-a-queue-stalls-all-forwarding](stop-for-a-queue-stalls-all-forwarding.md), which was a model. It is what that fix leaves, and is open.

**Cause.** A queue that grows cannot be finished while its shards are read. So the forwarder reads no more and sends the queue, while its standby waits.

**Not tried.** A successor could take the queue over, if the cluster listed unsent readings apart from those in doubt.

**Script.** `experiments/finds/testdata/clients4/stop-for-a-growing-queue-stalls-forwarding`.
