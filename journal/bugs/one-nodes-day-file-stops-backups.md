# One node's unreadable file of a day stops all backups

**Found** by a model, as a tester.

**How it shows.** Any cluster that is over a day old has files in `days`. Reads of one of node 1's fail with EIO, as on a bad sector. The other two nodes have sound copies. No backup is stored from then on, and `status --nodes-only` exits with 0. The scheduler logs the error, and `backup_stale` follows. If the read hangs instead, the scheduler logs nothing, and by the code waits four hours for each try. The same fault on node 3 stops nothing. Stations remember only an hour, so the loss of the site then loses readings. By the code, `backup FILE` fails alike.

**The promise.** docs/backup.md: the scheduler takes a backup every 15 minutes, and takes what one node has damaged from another. docs/promises.md allows one bad disk. The day book's own comment says that no reading depends on its files.

**The cause.** `copyDays` in `internal/ops/backup/days.go` chooses the lowest node with the most days, by a list that the node has in memory. It then asks only that node for each day, with no time limit, and any error ends the backup. `Book.Get` forgets a day that is missing or corrupt, but not one that cannot be read, so nothing fetches it again either.

**Fix.** Each day is asked of the nodes that list it in turn, for 5 s each, and a node that hangs is not asked again. A day that none gives is left out with a warning, unless all have fallen silent.

**Test.** `TestADayThatOneNodeCannotReadComesFromAnother`, and the script of this name.
