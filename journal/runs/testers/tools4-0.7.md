# The operator's tools, and changes during a backup

A model tested these on real processes, at cfa3087f. The scripts are in `experiments/finds/testdata/tools4`.

## Finds

Each showed in at least two runs, and with release 0.6. Its control passed.

| find | harm |
|---|---|
| [`join-during-backup-is-shut-out`](../../bugs/join-during-backup-is-shut-out.md) | After a restore, a meter that joined while the backup ran gives no more readings. |
| [`repeated-erasure-takes-backed-up-reading`](../../bugs/repeated-erasure-takes-backed-up-reading.md) | A returned meter loses a reading. |
| [`recovery-forgets-meters-set`](../../bugs/recovery-forgets-meters-set.md) | Clean frames give no reading. |

## What held

- **Commands under faults.** Two runs of 150 s had 60,000 meters, load, splits, and nodes that were killed, stopped, paused or wiped. In the second, nodes changed between 0.6 and 0.7. About 1,800 answers of `meters export`, `history`, `show`, `explain`, `report`, `status` and the lists were compared with what had been sent and read, while meters were imported, set, removed and erased. All were true, but for two leads below.
- **Changes around a backup.** Each of 1,092 meters had its own order of up to four joins, removals, returns and erasures, with the backup at each point. If the imports and removals were repeated in their order after the restore, two tables had every reading once, and no erased one. That also held for a cluster of level 5 that was made final halfway. With the backup held up halfway, and with pending sessions and corrected EUIs, only the first two finds showed, and no removed meter delivered.
- **Restores.** A stale or a fresh list, with and without `--handover`, lost and repeated nothing after 200 readings for each meter. Nor did 20 joins of a meter, or a second restore after `meters remove --at`. Five nodes were restored onto three.
- **Rotations.** Five steps were taken by the commands of either release, while nodes and holders went forward and back. The backups were then moved, and restored between two steps. The table had all 1,004 readings once.
- **Migrations.** Killed clusters of 8d0579b and abef19f kept their joins, removals, open counters, revocations and consumers. The second delivered its kept frames. The first did not deliver the frames from before an import, which that build appears not to keep.
- **Kubernetes.** With the real start script and no Kubernetes, pods passed `/healthz` while they waited. After only one had its first state, `accept-loss` and the opening gave a working cluster, both new and restored.
- **Lists.** Of 172 variants of a list of meters, of settings and of rules, none was misread in silence.
- `meters correct`, `expiring`, `worst` and `export --silent` were right across splits and joins.

## Leads

- One of eight random restores lacked three readings of a session that began after the backup. Its keys had been imported and it had been removed with `--at`, at about the time when the upgrade was made final. It did not repeat. It may be the first find.
- The manual has all removals repeated before any import. A meter that was removed, returned with the same keys and then joined or was removed again, all since the backup, then loses the readings in between. Repeating the calls in their order delivers them.
- `consumers remove billing --yes` says "billing is removed" and exits with 0 when only `billing/pg` is registered.
- Under load, the top-level `types` and `stations` of `report --json` add up to a little less than the total in some answers. By the code that takes `--daily`, which reads the total again.
- `credential list` once lacked an absent viewer, with no warning, just after one node had been wiped and another killed.
- After a restore, the frames that waited for keys in the minute before the backup are kept twice, and `meters expiring` counts both.
- docs/kubernetes.md mends pods with no first state by `accept-loss --yes` alone. The cluster then stays shut until it is opened, as `status` says.
- `status --nodes-only` exits with 2 in the last 30 days of a node's credential, so the loop of an upgrade does not end then.
- `meters correct` exits with 0 although some readings could not be checked. An erasure that is recorded after the backups have moved is not repeated by a restore from the old place. Both were only read.
- Not tried: `sync` during a backup, a bucket, a shared agent's list, and anything that needs days to pass.
