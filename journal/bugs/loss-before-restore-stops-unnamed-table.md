# An accepted loss since the backup stops the forwarder of a table that the restore did not read

A tester, which was a model, found it with the release check's scenario `loss-restore`. It is open, and release 0.6 has it too.

**How it showed.** A loss was accepted after the last backup, and then every disk was lost. `restore` was not given one table.
It printed that the forwarder of such a table "will skip those that it has". That forwarder and its standby then exited at each start, because their cursors were "of a history that a restore or an accepted loss gave up".
The table got no further reading. In the script, it had each reading exactly once after the rows of its cursor table had been deleted. That also held when the loss had taken readings, and a shard had been split since.
But the restored cluster used the same era as the accepted loss, so some shards' new rows lay below the table's earlier offsets. That was so in two of six shards in one run, and for 16 rows in another.
By its query, [a job that loads new rows](../../docs/forward.md#loading-new-rows) never gets those, nor that shard's later ones. No such job was run. `unnoted-restore-stops-loading-job` lists that harm only for a second restore.

**The promise.** [A table or topic gets the readings that it lacks](../../docs/resend.md#what-each-consumer-gets), "whether or not `restore` has read it". The manual names this refusal and its remedy only for a second restore.

**The cause.** The accepted loss begins a history that the backup does not know, and the scheduler takes no backup for that, so this can happen for up to 15 minutes. `checkCursor` in `internal/server/feedserver/forks.go` takes a cursor of such a history only from a consumer whose table the restore has read.

`experiments/finds/testdata/core5/loss-before-restore-stops-unnamed-table` shows it, and passes if no loss is accepted. A topic was not tried.

**What has been done.** The scheduler now takes a backup as soon as the cluster is open after an accepted loss, also if it is started only then. That backup knows the history and its era.
`core5/accepted-loss-is-backed-up` is the same script with a scheduler that goes on running. It showed the bug without that change, and passes with it. `TestABackupIsDueOnceTheClusterIsOpenAfterAnAcceptedLoss` tests the timetable. `restore` and the manual now name the refusal.

**What is left.** The backup can still be from before the loss: if the scheduler is down, if backups are taken by hand, if every disk is lost before the new one is stored, or if an earlier one is chosen. The first script now stops its scheduler before the loss, and still shows the bug.
Two ideas were not built. A restore could leave one era out, but a JSON number holds only 32, and that covers only one loss. The scheduler could note the loss's era in `restored.json`, but not while it is down. Neither ends the refusal.
