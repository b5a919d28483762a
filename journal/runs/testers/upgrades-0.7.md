# Upgrades, the scheduler of backups, migrations and lists

A model tested these on real processes, at ec14d8fc, and for the later runs at e6929b0e, 704dea0e and 54df1408. The scripts are in `experiments/finds/testdata/upgrades`.

## Finds

Each showed in at least two runs, and its control passed.

| find | harm |
|---|---|
| [`unused-offer-gives-old-settings`](../../bugs/unused-offer-gives-old-settings.md) | Clean frames give no reading. |
| [`quoted-note-swallows-rules`](../../bugs/quoted-note-swallows-rules.md) | The same. |
| [`rows-above-header-pass-for-title`](../../bugs/rows-above-header-pass-for-title.md) | The same. |
| [`other-formats-keep-wrong-flags`](../../bugs/other-formats-keep-wrong-flags.md) | The same, for a meter's other formats. |
| [`formats-own-flag-follows-the-usual`](../../bugs/formats-own-flag-follows-the-usual.md) | The same, after the fix of that. |
| [`second-ip-column-hides-address`](../../bugs/second-ip-column-hides-address.md) | A gateway's frames are dropped. |
| [`one-nodes-day-file-stops-backups`](../../bugs/one-nodes-day-file-stops-backups.md) | No backup is stored. |
| [`thin-uplink-stores-no-backup`](../../bugs/thin-uplink-stores-no-backup.md) | The same. |
| [`hung-archive-read-stops-backups`](../../bugs/hung-archive-read-stops-backups.md) | The same. |

## What held

- **Rolling upgrades.** `lib/draw.py` draws scripts for [the checker](checker.md), to run with `-earlier`. Nodes go to 0.7 and back, some on an empty disk. Between those steps come kills, pauses, reboots, cut links, splits and backups, and a fault follows `cluster finalize` at once. Twenty such runs had three to six nodes. Two more added and drained nodes, and went to five replicas and back, while the releases were mixed. One changed a node's release while another was down or a link was cut, and one cut the power of all, also just after `cluster finalize`. All passed but one, in which a second pass gave a reading after the checker's consumers had stopped.
- **Cut links (f0bd69de).** All 400 late pairs had their readings once the link was back, whether an end, the node in between, or both ends were upgraded during the cut. In that last run one end also went back and forward again.
- **Level 4.** Two runs began with a cluster that 0.5 had made, on nodes of 0.6, and went from level 4 to 6 in one step. The checker found only faults of the earlier releases: no time is marked as a guess below level 5, and in the run that used 0.5's `tail`, that repeats lines after a kill.
- **Programs of both releases.** Agents, `tail --cursors` and the forwarders to PostgreSQL, Kafka and HTTP went forward and back twice under load, and 22 commands of each release ran against the other's nodes. The scheduler of 0.6 went on after the upgrade was final, and 0.7 restored its backup. The table and the topic then had every reading once.
- **Restores at level 5.** At 54df1408, this release restored a backup of level 5 with a table and a topic, for nodes of both releases. Both stores had every reading once, and `checks/restore-beside-0.6` passed.
- **Standbys.** Forwarders to PostgreSQL, Kafka and HTTP each had a standby of the other release, on nodes of either. They took over both ways, after SIGTERM and SIGSTOP. The table and the topic had every reading once, and HTTP lacked just as many as were in doubt.
- **Spools.** An agent and a shared agent changed their release five times with a backlog, by SIGKILL and SIGTERM. All 5,200 readings came once.
- **The scheduler.** In `scheduler-lib`, backups went on while a node was killed, paused, wiped, added, drained or replaced, or its syncs hung. Each that was tried restored every session. With the newest backup damaged in 23 ways, `restore` took the one before in all but one: with no manifest, damage to its first lines looks like another key.
- **Migrations.** In `migration-lib`, 79bbf05 was killed while a node lagged. With one disk's log rotten or cut short, or its feeds gone, all 400 readings kept their offsets. With a disk left out, the command refused.
- **Settings.** `settings-lib` compares random imports, rules, `meters set`, joins and removals with the manual. In 150 steps with no pending sessions, and 150 with only those that are then used, nothing differed, but for a pending session's `frame_version`, which the second leaves out. After the fixes, 100 steps with unused offers showed no difference either. Its model now has a format's flag follow an equal usual one, as the product does.

## What the record does not check

With `-earlier`, the checker's agents, commands and `tail` are the earlier release's, and no meter is `full`. No run had `sync`, MQTT, a network server's forwarder, Kubernetes, or hours in which backups could expire.

## Leads

- `removed-meter-takes-offers-settings` also takes an offer that had no settings of its own, if its meter joined with new ones under 0.6. In two runs, none of 30 frames gave a reading after the upgrade, a removal and an import.
- The steps of the upgrade never say to restart the scheduler, which then keeps the faults of 0.6. They do not name the dashboard either.
- If the backups' key is changed while one node is cut off from the others, that node's refusal ends each backup, since `copyShard` goes on only after `UNAVAILABLE`. In two runs that lasted under a minute, for a reason that was not traced.
- One old manifest that cannot be read stops the removal of every backup, with no alert. This was only read.
- A split that waits for a dead node holds up all scheduled backups meanwhile. This was only read.
- `meters set --list` refuses a list with only the column `dev_eui`, although the flags give the settings.
- A list of gateways has no check for EUIs that a spreadsheet has rounded. `meters export` puts `'` before a type that begins like a formula, and `meters set --list` would take that as a part of it. Both were only read.
- `status --nodes-only` fails in the last 30 days of a node's credential, so the manual's loop does not end then. This was only read.
