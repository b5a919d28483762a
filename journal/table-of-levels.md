# One table of levels, and frozen logs of levels 3 and 4

**Problem.** The levels were declared in two packages, and their versions in four more. About 110 lines asked `third()` or `fourth()`, which does not say why. `variant()` fell back to level 1, so a shard at an unknown level would have been saved
without its tombstones, and with no error. The frozen logs had only entries of levels 1 and 2, so nothing would have noticed a changed rule of level 3 or 4.

| option | result |
|---|---|
| A struct of booleans for each level | Not built. It allows mixtures that no release had. |
| A row that also holds the migration | Not built. The table would have to import the shard, and the topology and the mesh need it too. |
| **A row of versions for each level, and a rule as a constant whose value is its level** | Chosen. `level.Has(rule)` is one comparison, as before. The migration is a `switch` in the shard. Both panic at an unknown level. |

Level 5's head ends in tagged sections, since before it the split's part was known only by there being bytes left. An empty section is left out, so a feature that is not in use costs no bytes.

**The logs.** The unchanged release wrote 1,959 logs in the shard's tests, and 1,243 more in the registry's. The shard's alone never regained a listing or woke a disabled twin, which showed only in their coverage. All of them take over 100 MB, so each was kept only
if it reached a statement that those before it had not. That left 94, of 2.2 MB, which replay in a second. The replay had never hashed a split's children, and now does. `experiments/shardlogs` still compares the two releases on all of the shard's logs.

**A mistake.** Renaming the tests of a level unplanted one of the simulation's bugs, which only the slow hunts would have said. `TestEveryBugCanBePlanted` is now an ordinary test.
