# On Kubernetes, lost volumes could begin a second, empty cluster

**Found** by a model that read the journal of 94be405, and shown by another on that commit's start script.

**How it showed.** On the first day all three volumes were lost while the secret with the first state was still there. The pods formed an empty cluster under the old name, which took writes.

**Cause.** Every empty volume took the first state from the secret, for a day.

**Fix.** A pod cannot tell its first start from a lost volume, so the first state must not outlive the volume. It is now piped onto each volume once, and there is no such secret.
A mark on the volume would have passed the script that showed the bug, which deleted only the data directory, but would be lost with a real volume.

That script installs through the secret, so it can no longer start its cluster. A copy installs in the new way, and empties the whole volumes. It passes.

**Cost.** The steps of a new installation change. As before, nobody has run them on Kubernetes.

**Test.** `TestPodsStartFromEmptyVolumes`, which runs the manual's commands against the start script.
