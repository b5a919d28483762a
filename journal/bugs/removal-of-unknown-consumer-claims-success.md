# `consumers remove NAME --yes` said "is removed" of a name that did not exist

**Found** by a model, as [a tester](../runs/testers/tools4-0.7.md).

**How it showed.** With only `billing/pg` registered, `consumers remove billing --yes` said "billing is removed" and exited with 0. The real name went on holding its readings, which fills the disks.

**Cause.** `Unregister` takes any name, so that it is safe to repeat, and `--yes` left out the only look at the name.

**Fix.** The command first asks the shards that have a leader. It removes the name whatever they say, so a removal that reached only some shards can still be finished. If none of them knew the name, it then fails. The API is unchanged.

**Test.** `TestTailKeepsItsPlace`.
