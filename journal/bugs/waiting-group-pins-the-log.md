# The log outgrows the disk while a split's child has had no leader

**Found** by a model that compared the manual with the code. Another confirmed it with replicas on real files.

**How it shows.** A shard has been split, its child has had no leader, and the parent has logged 2 MB since its checkpoint. Another group goes on writing. On a node that was told its disk has 8 MB, the log reached 24 MB.

**Cause.** A node's groups share one log. The parent may not checkpoint, since a member may need its entries to build the children. `carryLog` copies those entries forward, but only as one record, of at most 64 MB or a sixth of the disk.
Beyond that the node keeps its whole log, and warns. By the code, the same holds for any group that has no leader, and while no majority without gaps is known to hold a group's entries.

**No fix was tried.** To checkpoint anyway could leave one disk with the only copy of the children. To carry the entries in several records would mend it, but changes how a log is recovered after a crash, which could not be tested well enough before the release.

**Test.** `internal/replica`: `TestTheLogStaysWithinTheDiskBesideAParentThatIsTooLongToCarry` is expected to fail.
