# A feed stayed damaged until the next checkpoint

**How it showed.** `TestFullDisksAndRestarts` failed once on a starved machine. A node that had restarted on a full disk still called two feeds corrupt or missing a minute after the load had ended, and a reader from the oldest record waited there. No reading was lost.

**Cause,** from the log and the code. A full disk deletes history past its checkpoint, so after a restart the start of that segment is missing. The other replicas had deleted it too. The segment was then given up, but `Trim` spared it until the next checkpoint, and an idle shard makes none.

**Fix.** A segment that no replica has is no longer spared. Records that a consumer needs stay as before. `TestHistoryThatEveryReplicaHasTrimmedWaitsForNoCheckpoint` fails without that. The failure was not repeated on real nodes.
