# A restore loses the readings of a session that `sync` had stored after the backup

**Found** by a tester, which was a model, with a mock of The Things Stack. Release 0.6 shows it too.

**How it showed.** Ten meters joined after the backup, and `sync` stored those sessions. The site was lost, and the meters joined again in the outage, as those do that get no answer. The manual's steps all succeeded.
The table lacked 30 of 60 readings: 10 that the lost cluster had acknowledged while the database was down, and all 20 that the station had spooled before the second join. The station sent them all, and they were kept as `unknown_meter`. With no second join, none was missing.

**Promise.** K261, that each table and topic ends with every acknowledged reading. One sentence of docs/resend.md admits the loss "unless you import its keys", and the known issues do not list it. An operator who uses `sync` has those keys nowhere.

**Cause.** `metersync.unstored` forgets a join as soon as the cluster has it, and the server forgets a session at the next join. So until the next backup, only the cluster's disks have those keys.
`sync` could keep its answers for as long as the stations remember their reports, and put them again when the cluster's history changes.

**Script.** `experiments/finds/testdata/clients5/restore-loses-sessions-between-joins`.

**Tried, and not kept.** `experiments/restores/keep-stored-joins.patch` leaves stored answers in the `.joins` file, so that each start puts the last 48 hours of them again. With it the script lacked 0 of 60 readings, in one run.
But it undoes removals. A meter joined for the first time after the backup, and was then deleted at its server and removed. After the restore, the patched `sync` registered it again as current, and no round would remove it. Without the patch it stayed out.
The patch also never shortens the file, and keeps erased meters' keys in it.

A fix needs four more things. It must put the old answers only in a cluster that has been restored, and only for devices that the server still has. It must save only those of a round's answers that changed something, which `PutMetersResponse` does not say for each meter. And it must trim the file.
