# A table skipped a newer backup's readings after all

**Found** by a model that tested named histories, on real nodes and PostgreSQL, in two ways. In both, an older backup was restored and then a newer one, and a second table lacked 100 readings with no error.

**A forwarder that kept running** confirmed its last cursors to the new cluster, without their history. The restore had placed that era for its witness, so the cluster took them.
The forwarder's reading was then refused. But once its cursors were deleted, as the manual says, it began again after what it had confirmed.

Forwarders now confirm with `Client.ConfirmPlace`. A confirmation with no name is refused where a restore has placed another history's cursors. To refuse it everywhere would end the release before's subscriptions at every restore.

**A role that may not add columns** had its cursors taken for the cluster's own at each start. Such a forwarder now stores no reading of a named history. It waits, and logs the statement that adds the columns.

**Tests.** `TestATableThatIsNoWitnessSkipsNoneOfANewerBackupsReadings`, `TestAConfirmationNeedsANameOnlyWhereAnotherHistorysCursorsArePlaced` and `TestACursorThatCannotKeepAHistorysNameDoesNotEnterIt`.

**Open, as `unnamed-cursor-adopted`.** A cursor that the release before has stored is still trusted once, since it does not say where it was given. This comes from reading, and `TestACursorOfAReplacedRestoreIsNotAdopted` shows only the adoption.
