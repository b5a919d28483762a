# Finds in the clients and connectors (commit db888d70)

Run each as `NAME/run.sh BINARY SOURCE`. It exits with 1 if the bug shows, 0 if not, and 2 if it could not run. `CONTROL=1` leaves the trigger out.
The scripts use `../targets/lib` and `lib`. They need root, Python 3, Go and a network namespace of their own. Some need PostgreSQL, PgBouncer, Mosquitto, nginx, `openssl` or nftables.
Finds 1 and 2 need a loop device and `mkfs.ext4`, and mount it in their own temporary folder.
Nodes, forwarders and `tail` are the unchanged program. **Kafka is franz-go's stand-in**, since neither Debian nor conda-forge offers a broker. All keys and passwords are invented.

## 1. tail-trusts-lines-of-a-failed-sync: after a failed `fsync`, the next `tail --cursors` skips lines that never reached the disk

- **Harm:** loses data.
- **Takes:** one ordinary fault. The output's disk fails a sync: here a thinly provisioned one whose pool is full. Any failed writeback should do the same.
- **A user sees:** `tail` exits with "no space left on device". The owner adds room and starts it again, and it goes on with exit code 0. The file looks whole until its pages leave the cache, as at a reboot. Then it lacks 979 to 1,358 of 3,000 readings, and the cursors are past them.
- **Promise:** K231 (each line once, even after a full disk).
- **Cause:** `internal/ops/tail/unsaved.go`, `readBack`, reads the last run's lines from the page cache, where Linux keeps the failed pages as clean. Its own sync then succeeds, since an error is reported only once. `Output.failed` knows that no later sync counts, but that is forgotten with the process.
- **Runs:** 3 of 3, with a real kernel fault. The control empties the cache before the restart, and the file had all 3,000 in 2 of 2.
- **Right:** Only lines that are on the disk count as printed. For example, drop the file's cached pages before reading back, or write those bytes again before the sync.

## 2. failed-sync-is-confirmed: a Go subscription confirms the batches whose `Sync` has just failed

- **Harm:** loses data.
- **Takes:** the same fault, in a program that gives its file's `Sync` as `SubscribeOptions.Sync`, as docs/api.md advises.
- **A user sees:** `Run` ends with the sync's error, as it should. But 26 to 40 readings are confirmed, are not in doubt, and are not in the file.
- **Promise:** K221, K16 and promise 2.
- **Cause:** `client/release.go`, `stop` and `part`, call `report` once more after the failure. That calls `Sync` again, which succeeds without the lost pages, and confirms all that was handled. `tail` is spared only by its own `Output.failed`, and nothing tells other programs to do likewise.
- **Runs:** 4 of 4. In the control the program keeps returning its first error, and the same readings were in doubt, in 2 of 2.
- **Right:** After a failed `Sync`, that `Run` confirms and settles nothing more.

## 3. forwarder-resumes-inside-pg-restore: the forwarder goes on in the middle of `pg_restore`, and the owner's triggers miss its readings

- **Harm:** loses data, in whatever the owner's triggers fill. The forwarder's own table is whole.
- **Takes:** one ordinary fault. The tables are restored from a dump while the forwarder waits, as the manual allows. Their indexes take over 5 s to build, which holds for any real table.
- **A user sees:** `pg_restore` exits with 0, and the table has all 1,500 readings. The billing table that a trigger fills lacks the 1,000 from after the dump, for good. The manual's trigger that leaves readings out would be passed by in the same way.
- **Promise:** K311 (it waits for the tables to be restored) and F6 (the owner may add triggers).
- **Cause:** `internal/forward/postgres/table.go`, `prepare`, takes the restore to be over once the cursors and their primary key are there. `pg_restore` then builds the indexes, and makes triggers and policies last. A role that does not own the tables should be spared, since its grants come last too.
- **Runs:** 3 of 3. The control pauses the forwarder during the restore, and the trigger saw all 1,500.
- **Right:** It stores nothing until the restore has ended. For example, it waits while the table has an invalid index, or lacks a trigger or policy that it had before it vanished.

## 4. station-filter-moves-the-place: one run of `tail --cursors` with `--station` skips all other stations' readings for good

- **Harm:** loses data.
- **Takes:** plain use, with a slip that is refused for `--meter`, `--since` and `--until`. This was a lead in an earlier tester's notes.
- **A user sees:** The run with `--station` exits with 0 and says nothing. The job's later runs never print 300 of 800 readings.
- **Promise:** K25 and K229 (a cursors file serves only what it began with).
- **Cause:** `internal/ops/tail/tail.go`, `bookmark` and `load`, remember the meters and not the stations. By reading, `--replay --station` also takes the other stations' readings off the list of those in doubt, and `--relayed` is not remembered either.
- **Runs:** 3 of 3. The control gives `--meter`, which is refused, and all 800 were printed.
- **Right:** The file remembers every filter, and a run with another one is refused.

## 5. revoked-database-certificate-trusted: `sslmode=verify-full` ignores the list of revoked certificates

- **Harm:** security.
- **Takes:** a revoked server certificate, and a list in `~/.postgresql/root.crl` or `PGSSLCRL`.
- **A user sees:** `psql` refuses the server. With the same URL and environment, the forwarder gives it 100 decrypted readings without a word. `sslcrl=` in the URL is passed on to the server as a setting, which fails the login.
- **Promise:** docs/forward.md, "PostgreSQL" (`sslmode` works as usual).
- **Cause:** `internal/forward/postgres/table.go`, `New` and `toPrimary`, leave TLS to pgx, which knows no such lists.
- **Runs:** 3 of 3. The control's certificate is for another host, and both refuse it.
- **Right:** It heeds the list, or refuses to start when there is one.

## 6. stores-take-erased-readings: PostgreSQL and Kafka get a meter's readings 20 s after its erasure

- **Harm:** privacy.
- **Takes:** one ordinary fault. The link to the store stalls for 20 s, and a meter is erased meanwhile. A slow store with a backlog, or a frozen forwarder, should do the same.
- **A user sees:** `meters erase` returns, and the owner deletes the meter's rows as the manual says. Its five readings, with their payloads, are then inserted, and stay. `TARGET=kafka` shows the same. With `TARGET=http` they are held back.
- **Promise:** M20 and M21 ("the forwarders pass over it"). One may argue that the forwarder had "received" them. But the other three forwarders check what they have held for 5 s (K292), and the manual's steps leave the data in place.
- **Cause:** `internal/forward/store.go`, `write`, commits up to 256 waiting batches, and whatever lies in the streams' buffers, with no check like that of `reread.go`.
- **Runs:** 3 of 3 for PostgreSQL, and 1 of 1 for Kafka. The control restarts the forwarder after the erasure, and neither store got one.
- **Right:** A store's readings are checked for erasure after 5 s in hand, like the others'.

## 7. pgbouncer-hides-lost-database: behind PgBouncer, a standby never takes over from a forwarder that has lost the database

- **Harm:** crash or hang.
- **Takes:** one ordinary fault. Each machine has its own PgBouncer, and the active one's loses its link to the database.
- **A user sees:** Nothing was stored in the 200 s that were watched. `status` says "active" and "standing by", and names no trouble with the target.
- **Promise:** K281, K284 and F4.
- **Cause:** `internal/forward/postgres/table.go`, `Reach`, only logs in, and PgBouncer answers a login by itself. By reading, a single host that has become read-only passes too.
- **Runs:** 3 of 3. Without PgBouncer the standby stored all within 5 s.
- **Right:** `Reach` runs a statement, and sees that the database takes writes.

## 8. kafka-standby-ignores-lost-broker: a Kafka standby never takes over from a forwarder that has lost one broker

- **Harm:** crash or hang.
- **Takes:** one ordinary fault. The active forwarder loses its link to one of three brokers, which stays the leader of its partitions. The standby reaches all.
- **A user sees:** At most 2 of 500 readings were stored in 100 s. `status` names no trouble with the target.
- **Promise:** K281 and K284.
- **Cause:** `internal/forward/kafka/topic.go`, `Reach`, succeeds if any one broker answers, but a transaction needs every partition's leader and the coordinator.
- **Runs:** 3 of 3. In the control it loses all three, and the standby stored all within 11 s.
- **Right:** `Reach` tries each broker that a transaction needs.

## 9. outage-outgrows-kafkas-timeout: after an outage of 100 s, the Kafka forwarder asks for a timeout that the brokers refuse, for ever

- **Harm:** crash or hang.
- **Takes:** one ordinary fault, and brokers whose `transaction.max.timeout.ms` is under 4 minutes. Here it is 60 s, and Kafka's default is 15 minutes.
- **A user sees:** All is well until a broker is out of reach for 100 s. Afterwards each attempt fails with `INVALID_TRANSACTION_TIMEOUT`, and nothing is stored. By reading, only a restart ends that, and a standby does not take over.
- **Promise:** F1 and F12.
- **Cause:** `internal/forward/budget.go`, `waitLonger`, doubles the patience at each timeout, and `kafka/topic.go`, `Open`, gives that as the transaction's timeout. Only a quick commit lowers it again, and none can now begin.
- **Runs:** 3 of 3. With the default limit it went on 2 s after the outage.
- **Right:** It falls back to a timeout that the brokers take.

## 10. confirmed-readings-listed-in-doubt: after 1,024 failures in a shard, each further one lists all that was confirmed since the last

- **Harm:** repeats readings, labelled as a replay.
- **Takes:** a subscriber or receiver that fails now and then, and a list that nobody has settled for long. This was a lead in an earlier tester's notes.
- **A user sees:** `tail --subscription` prints and confirms over 6,000 readings with no fault. After one more failed batch they are all in doubt, and `consumers replay` prints them again. There is no bound.
- **Promise:** K16, K18, and docs/promises.md, section 3 (in doubt are those on their way, at most 4,096 a shard). The manual names such a limit only for the network server.
- **Cause:** `internal/core/shard/consumers`, `doubt`, joins a new span to the last one from 1,024 on.
- **Runs:** 3 of 3. After only 100 failures, none came again.
- **Right:** A confirmed reading is never listed. If the list must be bounded, the holder waits and `status` says why.

## 11. torn-line-spoils-other-share: killing one share of `tail` costs another share a line

- **Harm:** loses data, one line for each such kill.
- **Takes:** rarer. Two shares append to one file, which `output.go` provides for, and one is killed in the middle of a write. The script aims its kills at writes.
- **A user sees:** The other share's next reading is joined to the torn line, so it is no line of JSON, and it is never printed again. Its bytes are still in the file.
- **Promise:** K231.
- **Cause:** `internal/ops/tail/output.go` ends a torn line only in `NewOutput`, as a run starts. `Write` does not look at the file's last byte.
- **Runs:** 3 of 3, at the 34th, 3rd and 12th kill. With a file for each share, five torn lines lost nothing.
- **Right:** Each batch begins on a line of its own, for example under a lock on the file.

## 12. Smaller ones

Each showed in 3 of 3 runs, and its control passed.

| script | a user sees | promise | cause | right |
|---|---|---|---|---|
| `verify-full-refuses-usual-certificate` | The database's certificate names its host only in the Common Name, as the commands in PostgreSQL's manual make it. `psql` takes it under `sslmode=verify-full`, and the forwarder exits. | docs/forward.md (`sslmode` works as usual) | `postgres/table.go` leaves the check to Go, which wants a `subjectAltName`. | Fall back to the Common Name, as libpq does. |
| `blocked-tail-ignores-sigterm` | While its pipe's reader has paused, `tail --cursors` ignores SIGTERM, SIGINT and SIGHUP. After the supervisor's SIGKILL, the next run refuses to start. | K232 | `tail.go`, `Run`, reaches `saveLast` only when the write returns. | A signal ends the write and saves the place, as a closed pipe does. |
| `replay-gives-up-at-retry-after` | `forward http --replay` exits with 1 at one 429 with `Retry-After: 10`. The rest stays in doubt. This was a lead in an earlier tester's notes. | K299, F16 | `webhook/conn.go`, `deliver`, gives up after 5 s, and `replay.go`, `sendAgain`, has no retry. | The replay waits, and goes on. |
| `size-limit-on-cursors-passes` | The forwarder stores readings though the cursor topic is not compacted and has `retention.bytes`. By reading, that deletes the anchors which mend a loss. | K313 | `kafka/settings.go`, `hazardOf`, looks only at `retention.ms`. | Readings wait, and the log says why. |

No listed known issue was met.

## The runs

`checker/run.sh` runs all of these at once, at 500 readings a second for 90 s, and compares each with what was sent:

- PostgreSQL with `verify-full`, SCRAM with channel binding, a client certificate, and a password file that changes.
- Three stand-in Kafka brokers with TLS and SCRAM, whose leaders move every 3 s.
- Mosquitto with TLS, a client certificate and a password, nginx with a client certificate, and `tail --cursors`.

The faults were nodes killed and paused, forwarders killed, stopped, paused and cut off, `ss -K` on their connections, crashes of PostgreSQL, and replaced certificates. The seeds 1, 2 and 3 ran, the last two with two splits each.
Of 45,000 readings in each run, no target lost one that was not in doubt, or got one twice or out of order, and no forwarder exited. The old client certificates stayed valid, so that does not prove that the new ones were read.

PostgreSQL also stored every reading, and made its partition, with identity, serial and generated columns, a foreign key to the table, a statement trigger, a `NOT VALID` check, a unique index, a rule, and an `AFTER INSERT` trigger that deletes.

## Leads

- No real Kafka broker was run. Nor were `restore --kafka`, Kafka's access rules, SASL `plain`, or a loss of Kafka's writes. The Go `Station` was only read, and used for the load.
- By the cause of find 3, `pg_restore -j` may lose readings outright. It truncates each partition just before it loads it, and takes empty ones last, after the cursors. The window seems short, and this was not tried.
- If an owner's monthly partition is itself partitioned and lacks the day, nothing is stored (seen once). By reading, no `CREATE TABLE` is logged, as in `targets/view-stops-storage-at-midnight`. A type with the partition's name also stopped storage.
- An unlogged cursor table is not refused (seen once). A crash would then leave the forwarder waiting for a restore.
- `?pass%77ord=` in a PostgreSQL URL gets past the refusal of passwords, and `keepalives_idle=` fails the login (each seen once).
- By reading, pgx looks in `~/.pgpass` only for a URL's first host, so a failover to a host with another password waits for ever.
- By reading, deleting Kafka's cursor topic to accept a gap also gives up what the cluster still has, and repeats what was stored but not confirmed.
- By reading, `tail --no-follow` exits with 0 when a signal cuts it short, and a `tail` that is blocked on a pipe prints erased readings later, as in find 6.
- By reading, an error of `Sync` with the gRPC code `UNAVAILABLE` does not end `Run`.
