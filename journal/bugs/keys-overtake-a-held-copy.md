# Prompt keys missed a copy that another shard still held

**Found** by a model that tested [the second pass](../second-pass.md) on three real nodes.

**How it showed.** A meter's copies had damaged addresses, and its keys came within a second, as from `sync`. In three of five runs, 8 to 24 of 48 readings were lost. None was when the keys came 7 s later.

**The cause.** The pass waited only for its own shard's held copies. A quiet shard has none, so it read the other shards' newest verdicts before they had given up on theirs.

**The fix.** A leader lets a pass for keys be read only once it has seen it begun for as long as any copy is held. A busy shard waited nearly that long already.

**The test** is `simulation.TestKeysFindACopyThatAnotherShardStillHolds`.
