# A table skipped a newer backup's readings after all

**Found** by a model that tested named histories, on real nodes and PostgreSQL, in two ways. In both, an older backup was restored and then a newer one, and a second table lacked 100 readings with no error.

**A forwarder that kept running** confirmed its last cursors to the new cluster, without their history. The restore had placed that era for its witness, so the cluster took them.
The forwarder's reading was then refused. But once its cursors were deleted, as the manual says, it began again after what it had confirmed.

Forwarders now confirm with `Client.ConfirmPlace`. A confirmation with no name is refused where a restore has placed another history's cursors. To refuse it everywhere would end the release before's subscriptions at every restore.

**A role that may not add columns** had its cursors taken for the cluster's own at each start. Such a forwarder now stores no reading of a named history. It waits, and logs the statement that adds the columns.

**Tests.** `TestATableThatIsNoWitnessSkipsNoneOfANewerBackupsReadings`, `TestAConfirmationNeedsANameOnlyWhereAnotherHistorysCursorsArePlaced` and `TestACursorThatCannotKeepAHistorysNameDoesNotEnterIt`.

**Open, as `unnamed-cursor-adopted`.** A cursor that the release before has stored is still trusted once, since it does not say where it was given. This comes from reading, and `TestACursorOfAReplacedRestoreIsNotAdopted` shows only the adoption.

**That is fixed.** The cursor does say where it was given: each restore draws a salt for each shard's offsets. It passed only because the second restore had placed that salt's offsets for its witness.
So a restore now lists those offsets in its history, and the cluster takes a cursor among them only from a witness, whatever history the reader names. A table that only 0.5 has written has no consumer's name, so it is refused even as a witness, and goes on once its cursors are deleted.
A cursor with no name still depends on the 20 bits of that salt, as all did at level 4.

The expected failure gave the client a topology from which nobody could tell. It is replaced by a third case of `TestATableThatIsNoWitnessSkipsNoneOfANewerBackupsReadings`, on real nodes.

**Undone, and then traced.** That fix also stopped the forwarder of a table that the restore had read, in `TestAForwarderWithNewCursorsGoesOnInANewerBackupsChildren`, and was taken back for a while.
A restore places a witness's cursor by adding a fork at it. A live shard forks again as it starts, but a sealed one does not, so its feed ended at that very cursor.
The cluster gave the offset back under its own history's name, and then refused it as foreign. Any reader that went on into the children would have met the same refusal.

To let that one offset through would have let a table of 0.5 skip the sealed shard's readings again, since its cursor is the likeliest to equal the witness's. So the restore now gives such a shard a fork of its own.
