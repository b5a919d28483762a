# One start with a wrong file owner lost acknowledged readings

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** All three nodes started once while they could not read `tables/`. With the owner mended, every shard waited for good, and after `accept-loss` nearly a third of the readings were gone.

**Cause.** `Group.giveUp` took every error of a load for damage. The replica then began from nothing, and wrote a record that dropped its log.

**Fix.** `vfs.Refused` tells an operation that the system refused from a file that is missing or fails its checks. A refused load stops the node, with the cause, and changes nothing. The same test now guards the survey
of a feed's files, the mending of a block and the tombstones' archive. Retrying was weighed: it would leave a node that votes and never serves, where an exit is seen at once and a supervisor retries anyway.

A replica that finds neither a checkpoint nor a whole log used to delete its feeds and tables at once. It now keeps them until it is sent something.

**Cost.** A bad sector in a checkpoint or a table now stops the node at each start, until its data directory is emptied. It used to cost only that replica.

**What stays.** A table file that is *missing* still counts as damage, and the log is then cut. Keeping both logs would need a new kind of record.

**Tests.** `TestALoadThatTheSystemRefusesStopsTheNodeAndKeepsTheLog`, `TestSideFilesOutlastAStartWithoutTheLogAndTheCheckpoints`, `TestAReadThatIsRefusedIsNoReasonToOverwriteABlock`, `TestALackOfDescriptorsIsNoDamage`, and
`TestTheSameRefusalAtEveryNodesStartLosesNothing` in the simulation. Its random runs have the fault too.
