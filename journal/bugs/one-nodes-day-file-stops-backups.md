# One node's unreadable file of a day stops all backups

**Found** by a model, as a tester. It is open.

**How it shows.** Any cluster that is over a day old has files in `days`. Reads of one of node 1's fail with EIO, as on a bad sector. The other two nodes have sound copies. No backup is stored from then on, and `status --nodes-only` exits with 0. The scheduler logs the error, and `backup_stale` follows. If the read hangs instead, the scheduler logs nothing, and by the code waits four hours for each try. The same fault on node 3 stops nothing. Stations remember only an hour, so the loss of the site then loses readings. By the code, `backup FILE` fails alike.

**The promise.** docs/backup.md: the scheduler takes a backup every 15 minutes, and takes what one node has damaged from another. docs/promises.md allows one bad disk. The day book's own comment says that no reading depends on its files.

**The cause.** `copyDays` in `internal/ops/backup/days.go` chooses the lowest node with the most days, by a list that the node has in memory. It then asks only that node for each day, with no time limit, and any error ends the backup. `Book.Get` forgets a day that is missing or corrupt, but not one that cannot be read, so nothing fetches it again either.

**The right behaviour.** Each day is asked of another node if the first fails or is silent. A day that no node gives is left out with a warning.

**The script.** `experiments/finds/testdata/upgrades/one-nodes-day-file-stops-backups`.
