# Acknowledgements have no deadline

**Found by** the models that ran the [fourth](../runs/fourth-release-check.md) and [fifth](../runs/fifth-release-check.md) release checks. It was open in 94be405, and still is.

**How it showed.** One report waited 81 s in overload, and one 233 s under random faults.

**Cause.** A station sends no backlog while any lot is closed, or while live reports wait for their window. That explains the first. The second was not reproduced.

**Why it stays.** A review suggested that the client leave backlog a share. By the code, that alone would change nothing: lots close when a node is at its limit, and it refuses backlog from half of that.
A share at the node would be taken from live reports, which would become backlog in turn. No order of service bounds every wait. If a tenth more is offered than the cluster can take, then after ten hours an hour's work is waiting, and its last report waits at least that long. Nothing is lost while the spool has room.

Two other causes of long waits are gone: [a waiting shard](stuck-shard-blocks-backlog.md) and [a thin uplink](thin-uplink-never-clears.md).

**Test.** `TestBacklogMovesInALastingOverload` in `client` is the expected failure.
