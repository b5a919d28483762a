# The operator's tools

These ran on commit db888d70, with the unchanged programs as separate processes. Each script has three nodes on loopback, and most have real agents.
They need Go, Python 3 and PostgreSQL. Two build release 0.5 from the checkout, and one needs strace. Kafka is franz-go's broker, as a process of its own. The worst come first.
`lib` began as a copy of `restores/lib`. Each find but the fourth showed in all of at least three runs, and every control passed. The causes come from reading.

## 1. split-shard-holds-nothing: after a restore, a shard that was split keeps nothing for an overlooked consumer

- **Harm:** loses data, in silence.
- **Takes:** rarer. The backup has unconfirmed readings in a shard that was split before it, as when a consumer was stopped or behind. A second consumer was registered after the backup, and starts a few seconds after the first in the restored cluster.
- **A user sees:** the lost cluster said "billing/second is registered, with 360 readings to confirm". After the restore its forwarder starts with no refusal and no warning, and its table never gets the 180 from before the split.
- **Promise:** O247: a shard holds its readings for an hour after it opens, and every name that is registered in that time gets them.
- **Cause:** a hold begins only in `forkAfterLoss` (`internal/core/shard/forks.go`), and `proposeFork` in `internal/server/hosted/term.go` proposes no fork for a sealed shard. `missedBefore` and `mayHaveLostConsumers` also go by forks, so nothing is refused or counted. By the code, an accepted loss does the same.
- **Control:** no split. All 360 come. A split after the restore, during the hold, also lost none.
- **Right:** a restore or an accepted loss begins a hold in sealed shards too, and a late name's count includes them.

## 2. kafka-anchor-before-backup: after `restore --kafka`, a topic that lost its last seconds is never mended

- **Harm:** the forwarder stores nothing more. The manual's way on, which is to delete the cursors, then repeats the backup's unconfirmed readings. One run of that had 4 twice, and none missing.
- **Takes:** the power cut that takes the cluster also costs one partition its unsynced writes, which the manual says is mended. No minute began between the backup and the first lost write. With the default interval that is about one such disaster in thirty, by arithmetic.
- **A user sees:** `restore` succeeds. The forwarder logs "Kafka has lost readings that it had committed; writing them again", and exits with 1, since its cursors are "no longer kept". Every lost reading is from after the backup, the stations have sent them again, and the cluster has them.
- **Promise:** O17, and docs/forward.md, "Kafka": it writes again just the missing readings, "provided that the cluster still has those readings".
- **Cause:** `fallBack` in `internal/forward/kafka/mend.go` goes back to an anchor, which is up to a minute older than the loss. A backup has no confirmed reading, so that cursor lies before the restored feed. The topic has every reading in between, as `survivors` shows, but the forwarder asks for them all the same. Unlike in `restores/table-older-than-backup`, nothing from before the backup is missing.
- **Control:** the same loss, with an anchor between the backup and it. The topic ends with every reading once.
- **Right:** the forwarder moves each cursor past the readings that the topic has, before it reads.

## 3. ninth-table-takes-readings: naming a ninth table to `restore` makes the others lose readings

- **Harm:** loses data, in silence.
- **Takes:** rarer. Nine tables and topics are named, counted over all of a cluster's restores, and one of them or any subscription is behind the ninth. The manual says to name every table, and gives no limit.
- **A user sees:** `restore` exits with 0, and the stations are `done`. The table that was behind never gets any of the 211 to 227 readings that it lacked.
- **Promise:** O17, O241 and K261.
- **Cause:** `WitnessBit` in `internal/core/topology/recall.go` has eight bits, and gives the ninth name 0. `Witnessing.Add` in `internal/core/shard/witnessing.go` closes the counter of every reading of a store with no bit, although others lack it. The stations' copies then give nothing.
- **Control:** eight tables. None is lost.
- **Right:** a store with no bit closes no counter that another consumer lacks. Its forwarder already finds its own repeats.

## 4. backup-overtakes-finalize: the backup that follows `cluster finalize` can be of level 5 in name only

- **Harm:** loses data, if that backup is restored.
- **Takes:** rarer. The disks are slow, and a script takes the manual's new backup as soon as `finalize` returns. The script makes each sync take 4 s, and it also showed with 2 s. The site is then lost within the hour, and a consumer is behind.
- **A user sees:** both commands succeed, and the restored cluster has level 5. But it asks the stations for nothing, and the table never gets the 162 to 165 readings that it lacked, although the stations remember them. By the code, if only some shards are late, the stations do send again, and those shards' readings are not marked as in doubt.
- **Promise:** O248, O17 and O14. docs/resend.md demands only a backup of level 5.
- **Cause:** `finalize` returns once the metadata group has the level, and each shard takes it up later by its own log. `copyAll` in `internal/ops/backup/take.go` checks only for shards that are ahead of its topology. `Witnessing.Recalls` then goes by each shard's own level.
- **Runs:** It is a race, which showed in about half of the tries, so `run.sh` makes up to five. The control, whose backup waits on the same disks, lost none in three runs.
- **Right:** an export waits until its shard has the topology's level, or `restore` raises each shard to that first.

## 5. retired-table-stands-for-live: `restore` takes a retired table for the live one, which gets every reading again

- **Harm:** repeats, in silence.
- **Takes:** a new table once took the first one's place under the same name, as the forwarder's own message advises. The first is still in the database, and the operator runs the manual's `restore --postgres URL`, which reads it by default.
- **A user sees:** `restore` exits with 0. The live table gets a second row for every reading since the backup.
- **Promise:** B3 and K261. docs/resend.md says that "any other table or topic" gets just those that it lacks.
- **Cause:** a witness is known only by its consumer's name, which both tables record. `unreadGaps` in `internal/forward/repeats.go` finds that name in `Recovery.Stored`, so the forwarder filters nothing. `catchUp` does not notice that the table's cursors are behind what the backup says its name has confirmed. This is akin to `leads/unapplied-standby-repeats-readings`, and needs no standby.
- **Control:** the new table has a name of its own. It is not named to `restore` either, and gets no repeat.
- **Right:** a forwarder counts its store as read only if that has the cursors which `restore` saw.

## 6. second-database-is-ignored: `restore` reads only the last `--postgres`, and says nothing

- **Harm:** repeats, in silence.
- **Takes:** rarer. Tables are in two databases, and the first has a forwarder of 0.5. The changelog says to name each such table. The README of `restores` has this as a lead.
- **A user sees:** `restore --postgres A --postgres B` exits with 0. It never connects to A, whose table then gets a second row for each reading that B lacked. By the code, a second `--topic` replaces the first in the same way.
- **Promise:** O17 and R234. The known issue `restore-repeats-unwitnessed` gives "name every table and topic" as its remedy, which this defeats.
- **Cause:** `Postgres` in `restoreCmd` (`cmd/reweave/backup.go`) and `Topic` in `kafkaFlags` are single strings, and the parser keeps the last.
- **Control:** the other order.
- **Right:** `restore` reads each database and topic that is named. A refusal with 80 would at least be true, and the script accepts it.

## 7. early-pod-restart-drops-first-state: the Kubernetes start script deletes a restored pod's data

- **Harm:** hang. The cluster does not start, during a restore.
- **Takes:** one ordinary fault. One pod starts again between its `seed` and the end of the other two, because its container restarts or `kubectl delete pod` reaches it first. The script runs the real `start.sh` with no Kubernetes.
- **A user sees:** every `seed` succeeded, but no group gets a leader, and two nodes "are empty". Their first states are gone from the volumes, with no message. The manual blames a step that was left out, and advises `accept-loss`. By the code, a new `seed` is refused, since the pods are "in a cluster already".
- **Promise:** O213: the same steps start a restored cluster.
- **Cause:** the two pods that still run on empty directories learn the topology from the first, and store it (`Open` in `internal/server/layout/layout.go`). At their next start `deploy/kubernetes/start.sh` sees `data/topology`, and runs `rm -rf "$first"`. With more nodes than replicas, some shards would have no copy left in any pod, and `accept-loss` would empty them. That was not run.
- **Control:** all three stop before any starts. With two early pods the cluster also starts.
- **Right:** a pod that has been given a first state uses it, or stops its empty node at once. The script never deletes a first state that it has not used.

## 8. namesake-hides-a-credential: a credential's expiry and a missed rotation go unseen, if another has its name

- **Harm:** untrue answer, and a consumer is cut off.
- **Takes:** plain use. A nightly job and a running reader each have a credential of their own, both named `billing`. Shares and standbys must have one name.
- **A user sees:** the job's credential ends in 10 days, and `status` gives no warning. `credential rotate` takes all three steps with no `--force`, although the job was never renewed. Its next run fails.
- **Promise:** X7 and X10. `holding` in the roster's code itself says that two processes may share an identity and be renewed apart.
- **Cause:** `Occasional` in `internal/server/roster/roster.go` keeps only the credential that was last seen of each identity. `Behind` in `internal/ops/health/rotation.go` drops an absent one if any renewed credential of that name was seen later. Neither knows which credential replaced which.
- **Control:** the reader has another name. `status` warns, and the second step is refused.
- **Right:** a renewal names the serial number that it replaces, and only that one is excused.

## 9. outage-lists-no-consumers: in an outage `consumers list` says that there are none

- **Harm:** untrue answer. A script that watches consumers' lag sees nothing wrong.
- **Takes:** no shard has a leader, as with two of three nodes down.
- **A user sees:** `{"consumers":[]}`, and the exit code 0, although `billing` has 30 readings to confirm.
- **Promise:** R234.
- **Cause:** `ConsumerNames` in `client/consumer.go` takes names only from leaders, and gives no error if there is none.
- **Control:** the nodes stay up.
- **Right:** it fails, and says that no shard answers.

## Runs, and what held

- **Known bugs that were met:** `restores/undone-split-blocks-tail-replay`, once, and D9.
- **Disasters:** 22 seeded runs had two or three restores each, with two tables, a topic and a subscription. Ten also had two HTTP forwarders and `tail --cursors`. A random set of the stores was named. Backups were taken while the cluster was shut, just after it opened, or while a station was away. There were splits, also while shut, killed nodes and consumers, and accepted losses of two wiped nodes before the opening. But for that known bug, nothing was lost or repeated.
- **Upgrades:** clusters of 0.2, 0.3 and 0.4 were killed under load and started with this release, and clusters of 6699bf9 were migrated. They had their own releases' agents, tables, topics, cursors files, subscriptions and kept frames. Some had been restored by their own release, and some went back to 0.5 and forward again. Backups of 6699bf9, 0.4 and 0.5 were restored. All 12 were then made final, split, lost and restored. No table or topic had a repeat, or a loss beyond D9.
- **Expiry:** `--days` cannot go under 1, so `tool shorten` issued credentials of 45 s with the test cluster's authority. They were renewed before their end, or with `--offline` 45 s after that of the nodes or of all clients. With no restart, five consumers got every reading once, and the scheduler went on.
- **Rotation:** all three steps with newly issued node credentials, after a split, rejoins, a removal and an erasure. Every node opened its data.
- **The shared agent** sent everything again after a restore, also for a gateway that had left its list, and across its own restarts.
- Five backups from around two rounds of splits each restored all 6,000 kept frames. 20 commands failed as they should when their output was a full disk.

## Leads

- `consumers settle --all` makes one call, and a node refuses one with over 4,096 spans. Twelve shards may list 12,288. A receiver that failed at random made only 14 in a minute, so this was only read.
- `status --nodes-only` never exits with 0 in the last 30 days of the nodes' credentials, so the loop in docs/upgrade.md would not end. The harness met this.
- `cluster recovered` advises `credential admit station` for a shared agent, which needs `admit agent`.
- A record of another producer in the topic makes `restore --kafka` fail, also with `--accept-repeats`, although the forwarder passes over such records. This was only read.
- `Samples` in `internal/forward/kafka/stored.go` sees only the ten minutes before the backup. If that has only readings of a lost history in some era, `catchUp` should count from offset 0 and refuse needlessly. This was only read.
- After a second rotation that 0.3 began, `StepOf` gives every holder step 3, so `rotate` should find nobody behind. This was only read.
- Not tried: a real Kafka broker or Kubernetes, TLS and SASL, the migration of the first three builds or of damaged disks, releases 0.0 and 0.1, MQTT across a restore, and 1,024 shards.
