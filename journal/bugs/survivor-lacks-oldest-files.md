# An accepted loss went on from a survivor that had lost its oldest readings

**Found** by a model that tested [the choice of a sound survivor](accept-loss-prefers-holes.md) on 56751fbc. It is older than that fix.

**How it showed.** One survivor had lost its oldest file of unconfirmed readings. The other was whole, and was rebuilt from it. The readings were then only in `set-aside/`.

**Cause.** A lost oldest file looks like a trimmed one, so it counted as damage only while a leader showed the replica's state to be current.

**Fix.** A replica that is forced also gives way if its feeds begin after what its own state needs. It replays its log before it decides. If it is wrong, that only costs a fetch.

**Cost.** None, since it could not serve before that replay.

**Test.** `TestAnAcceptedLossPassesOverASurvivorWithoutItsOldestReadings`.
