# A repeated removal takes a meter's last readings

**Who found it.** A tester, which was a model, on real processes.

**How it showed.** A meter sends, is removed, and the site is lost before the next backup. The operator repeats the removal before opening the restored cluster, as the manual says. Stations send the meter's reports again, but it has no keys by then. So a table that lacked those readings never got them: 2 of 4 in the first run.
An erasure that was repeated by hand had the opposite fault. If the meter had been registered again, its later readings were erased too.

**The cause.** The repeat had today's time, and the cluster did not know when the first took place.

| option | result |
|---|---|
| While a restore's stations send, let a removed session deliver what was heard before the restore. | A removal also shuts out leaked keys. Frames that were forged after the first removal would be delivered. |
| Repeat removals only when the stations are done. | The same, and for live frames too. |
| Record each removal beside the backups with its time, as an erasure is. | Not built. It would spare the operator a step, but only with scheduled backups, and a removal of leaked keys would have to wait for the scheduler. |
| Repeat it as a disabling, with the first time. | A disabled meter that returns with new keys has its old ones accepted up to that return, and keeps them for good. |
| **Take the time from the admin log, which the operator reads for this step anyway.** | Chosen. It serves both kinds of backup, and erasures too. |

**The fix.** Both commands take `--at`, and a restored cluster refuses them without it until it is open. A removal then gives each live session a lapse of the cause `Removed`. The session looks removed to users, delivers only what was heard before that time, and ends with its grace.
No import, disabling or later repeat moves that lapse. An erasure gives its marks that time, unless the meter has a later erasure.

**Cold sessions.** That fix still destroyed cold keys at once, and so lost the backlog of a session that was already cold in the backup (`restore-loses-removed-cold-backlog`).
The repeat now thaws them first, each with the earlier of its own lapse and the removal's time. Their homes may no longer list them, so the repeat keeps the archive's pointers to their addresses. A usual removal or an erasure follows those, ends the sessions, and only then deletes them.
To leave the keys cold with a shorter lapse would have saved a row each for a week, but the archive has no timer to destroy them by.
An erasure also left the row of a thawed session that no home listed for seven days, with its EUI. That now goes after three, as the others do.

`TestMetersThatChangedSinceTheBackupGetTheirReadingsAgain` has a live meter's removal and an erasure on real processes, and `removedagain_test.go` has the shard's rules.
