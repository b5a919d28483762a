# A full table of kinds kept a cold session from its backlog

**Found** by a model that [read the code](../runs/testers/core3-0.7.md), and then shown on the shard's rig.

**How it showed.** A device was disabled, and a list with a type for each meter then filled its shard's table. Its backlog stayed kept, and nothing said why.

**Cause.** Its kind had been freed, and it asked for a number as a new meter does.

**Fix.** From level 6 it may take one of the numbers that are spare for corrections.

**Limit.** Those end at 16,384. Reaching that takes several such lists, whose sessions have all gone cold and come back.

**Test.** `TestAFullTableOfKindsKeepsNoColdSessionFromItsBacklogOrItsReturn` in `internal/core/shard`.
