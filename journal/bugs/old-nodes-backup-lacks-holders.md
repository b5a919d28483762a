# A backup of 94be405's nodes had no holders of credentials

**Found** by a model that tested the roster in backups (e7d39f27), as real processes.

**How it showed.** After the restore of such a backup, `credential rotate` took its second step with no station renewed.

**Cause.** 94be405's nodes list no holders before the first rotation.

**Fix.** Such a backup counts each station that has reported as the holder of an old credential, until it connects renewed or its name is revoked.

**Open, as `old-nodes-backup-lacks-consumers`.** Consumers and admins stay unknown. Those nodes give the same answers whether or not one of them connected earlier, read and left, so no backup can tell.

**Tests.** `roster.TestABackupOfOldNodesKnowsThatStationsHoldCredentials`, and the expected failure `roster.TestABackupOfOldNodesKnowsTheirConsumers`.

**Fixed later.** For 30 days after a restore, a rotation takes no step that could cut off a holder without `--force`. `TestARestoredRosterIsNotWholeUntilItWouldHaveForgottenWhatItLacks` replaces the expected failure.
