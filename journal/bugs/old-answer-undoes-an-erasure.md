# An answer from before an erasure still registers the meter, if it is new or returning

**Found** by a tester, which was a model, with a mock of The Things Stack. Release 0.6 shows the first case too, and was not run for the second.

**How it showed.** `sync` was cut off from the cluster, and held the answer about a new device's first join. The device was deleted at the server, and `meters erase` succeeded. When the link returned, the meter was registered with its keys, and its later readings were delivered.
No round removes it, since the server no longer lists it. Its readings from before the erasure stayed erased. A meter that the cluster already had stayed out.

With `CASE=returning`, the meter had been removed while the server still had it. The link failed just as `sync` asked again, and that second answer undid a later erasure in the same way.

**Promise.** K320, and docs/sync.md: an answer from before a removal never undoes it.

**Cause.** `knownMeters.leaveOutRemoved` in `internal/core/registry/omitted.go` knows a removal only by a meter's ended sessions, and one that was never stored has none.
And `askAbout` in `internal/ops/metersync/ask.go` gives a second answer no `UnlessRemoved`, however long it then waits. By reading, such an answer is also saved in the `.joins` file, and put again for up to 48 hours.

**Script.** `experiments/finds/testdata/clients5/old-answer-undoes-an-erasure`.

**Fix.** A put's look-up also asks each home shard for the stamp of the meter's last erasure, which is the shard's clock at that time. A first answer is refused if there is one, and the refusal carries it.
The second answer names that stamp in `unless_erased_after`, so only a later erasure refuses it, however long it waits or is saved. No two machines' clocks are compared, and no shard's state changes.
A node of release 0.6 ignores both fields, so the fault remains until every node is upgraded.

**Left.** `meters remove` leaves no trace of a meter that has no live session: see `old-answer-undoes-a-removal.md`.

**Tests.** `TestOldKnowledgeUndoesNoErasure` and `TestASecondAnswerDoesNotUndoALaterErasure`.
