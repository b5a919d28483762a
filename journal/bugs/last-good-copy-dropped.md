# A former member deleted the last good copy

**Found** by a model that tested replication and storage on 94be405.

**How it showed.** One bit rotted on the only whole node that was up. Two others were filled from it, hole and all. The fourth returned with the only good copy, found that it had been replaced, and deleted it.

**Cause.** Nothing asked whether the new members were damaged, and a mender asked only members.

**Fix.** A former member [keeps its replica](slow-backup-loses-shard.md) while any member says that it is damaged, and raises an alert. A mender that gets no block from the members asks every other living node.
A hole that came as zeros leaves a file of full length, so a restart forgot it. A feed now keeps an empty file named `damaged` until it is mended. `cluster drain`, `remove` and `replace` wait while such a replica is kept.

**Cost.** If the former member lacks the block too, its replica stays until the hole has been skipped or has aged out, and it hears of no erasure meanwhile. Dropping it after some time was weighed: it cannot know that every member has been able to ask it.

**Tests.** `TestAFormerMemberKeepsTheLastGoodCopy` in the simulation, `TestDamageIsRememberedUntilItIsMended`, and `TestAMoveIsNotDoneWhileAFormerMemberMayHaveWhatTheOthersLack`.
