# The manual of release 0.6, against the program

A model that wrote none of it read every page, and followed it on real processes: the trial of getting-started, a replaced node, two MQTT standbys, a split, both kinds of backup, a restore, an erasure and a renewal.
A script compared each flag, command and name in the manual with `--help` and the source. PostgreSQL, Kafka, `sync`, systemd and Kubernetes were only read.

## Figures that were scored again

These had come from earlier releases. Each was scored once, with the command that the manual gives.

| table | change |
|---|---|
| `lean`, `spread` and `strong` with history | `weak-bursts` gained 0.5 to 2 points, and no other share moved by over 0.3. Failed trials fell by up to a half. |
| Other damage, and other readings | Four rows gained 1 or 2 points. |
| Against other methods | No share moved by over 0.3 points. |
| Energy | No ratio moved by over 0.01. `strong` breaks even at 30% and 38% loss, for 29% and 36%. |
| Verdicts on slow disks | They take 6.9, 9.1 and 8.3 s, for 6.8, 9.1 and 8.3 s. Other seeds had reached 9.5 s on an earlier release. |

The first of those, in full, follows. Its longest times are those of a machine that was loaded about nine times over.

| logs | profile | bytes on air | recovered, % | airtime per reading | failed tag trials per reading | mean µs | longest µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bytes` | `lean` | 55 | 90.9 / 94.7 | 0.964 / 0.686 | 0.47 / 1.91 | 176 / 155 | 22839 / 64449 |
| `symbols` | `lean` | 55 | 96.5 / 97.6 | 0.962 / 0.685 | 0.20 / 0.96 | 92 / 92 | 2318 / 61899 |
| `lost-tail` | `lean` | 55 | 34.2 / 44.1 | 0.986 / 0.828 | 1.82 / 11.13 | 367 / 306 | 21961 / 61579 |
| `bytes`, a leak | `lean` | 55 | 81.2 / 89.7 | 0.968 / 0.698 | 0.36 / 1.59 | 433 / 187 | 23625 / 61683 |
| `bytes`, an alarm | `lean` | 55 | 83.3 / 89.1 | 0.967 / 0.699 | 0.49 / 2.30 | 408 / 310 | 24258 / 62465 |
| `bytes`, FOpts | `lean` | 55 | 6.2 / 24.4 | 0.997 / 0.896 | 0.01 / 0.01 | 309 / 261 | 21008 / 61579 |
| `weak-bursts` | `lean` | 55 | 86.4 / 80.1 | 0.796 / 0.576 | 2.19 / 3.63 | 305 / 343 | 65607 / 63744 |
| `symbols`, random payloads | `lean` | 55 | 72.3 / 81.6 | 0.971 / 0.722 | 0.69 / 2.34 | 114 / 105 | 1298 / 7318 |
| `bytes`, random payloads | `lean` | 55 | 52.1 / 68.3 | 0.979 / 0.752 | 1.03 / 2.80 | 192 / 128 | 20710 / 61740 |
| `bytes` | `spread` | 55 | 98.3 / 99.2 | 0.961 / 0.676 | 0.06 / 0.22 | 76 / 51 | 22979 / 65284 |
| `symbols` | `spread` | 55 | 99.7 / 99.8 | 0.961 / 0.680 | 0.02 / 0.03 | 41 / 46 | 2700 / 64016 |
| `lost-tail` | `spread` | 55 | 93.4 / 95.7 | 0.963 / 0.689 | 0.09 / 0.47 | 117 / 77 | 21006 / 2578 |
| `bytes`, a leak | `spread` | 55 | 87.7 / 93.8 | 0.965 / 0.688 | 0.21 / 0.96 | 578 / 235 | 72264 / 61983 |
| `bytes`, an alarm | `spread` | 55 | 87.5 / 91.9 | 0.965 / 0.693 | 0.22 / 1.38 | 389 / 321 | 21923 / 82427 |
| `bytes`, FOpts | `spread` | 55 | 6.2 / 24.4 | 0.997 / 0.896 | 0.01 / 0.01 | 331 / 294 | 20670 / 61370 |
| `weak-bursts` | `spread` | 55 | 85.2 / 74.5 | 0.799 / 0.593 | 1.46 / 3.14 | 346 / 643 | 127107 / 159607 |
| `symbols`, random payloads | `spread` | 55 | 72.3 / 81.8 | 0.971 / 0.722 | 0.67 / 2.32 | 151 / 113 | 21642 / 1406 |
| `bytes`, random payloads | `spread` | 55 | 52.1 / 68.3 | 0.979 / 0.752 | 1.02 / 2.77 | 227 / 113 | 22260 / 2121 |
| `bytes` | `strong` | 64 | 97.9 / 98.5 | 1.086 / 0.768 | 0.02 / 0.06 | 92 / 59 | 2211 / 3265 |
| `symbols` | `strong` | 64 | 99.6 / 99.7 | 1.086 / 0.769 | 0.01 / 0.02 | 69 / 46 | 2144 / 1272 |
| `lost-tail` | `strong` | 64 | 77.7 / 84.1 | 1.095 / 0.809 | 0.27 / 1.33 | 140 / 146 | 2715 / 61968 |
| `bytes`, a leak | `strong` | 64 | 93.7 / 96.0 | 1.088 / 0.774 | 0.02 / 0.04 | 221 / 127 | 22167 / 61168 |
| `bytes`, an alarm | `strong` | 64 | 93.3 / 95.3 | 1.088 / 0.776 | 0.02 / 0.07 | 220 / 150 | 21291 / 64425 |
| `bytes`, FOpts | `strong` | 64 | 6.2 / 24.4 | 0.997 / 0.896 | 0.01 / 0.01 | 260 / 376 | 1136 / 62140 |
| `weak-bursts` | `strong` | 64 | 91.8 / 86.9 | 0.888 / 0.628 | 0.10 / 0.19 | 166 / 225 | 4560 / 61778 |
| `symbols`, random payloads | `strong` | 64 | 96.2 / 97.3 | 1.087 / 0.775 | 0.02 / 0.04 | 52 / 41 | 638 / 4279 |
| `bytes`, random payloads | `strong` | 64 | 85.0 / 89.8 | 1.092 / 0.790 | 0.05 / 0.16 | 88 / 70 | 1974 / 1119 |

## Figures that left the manual

- Blind repair's losses with [no common prefix, or long readings](../solver.md#what-changes-the-results), were an early release's.
- The 17% and 94% for `candidate-explosion` depend on how much ordinary traffic a log has. Two seconds of `sim generate`'s default rate gave 7% with `lean`, and 97% with `strong`.
- The [costs of five replicas](five-replicas-and-sites.md) were measured while the release was being built, so only their ratio stays.
- After a gap in which the counters ran on by many different amounts, first readings were recovered about 11 points less often than live ones. A mass rejoin cost under a point, once its second passes were done. Neither was measured again.
- The consumer in Node caught up on 1.2 million readings in 34 s, on three cores that it shared with the nodes. That had no command.
- The times with external ids gave the same commands other figures than the page on performance does.

These figures are from one run each of `benchmarks/ids/run.sh`, with ids of 12 bytes. Three nodes and the command shared 3 cores for 1 million meters, and a busy machine's idle cores for 27 million.

| | 1 million meters | 27 million |
|---|---|---|
| An import with ids, and without | 14 s, 10 s | 297 s, 201 s |
| A node's memory 30 s later, with and without | 0.6 to 0.7 GB, 0.6 GB | 4.3 to 4.8 GB, 4.1 GB |
| `meters show` by id, and by EUI | 0.3 s, 0.1 s | 0.3 s, 0.2 s |
| `meters erase` by id | 0.8 s | 0.7 s |
| `meters set --list` of a million unchanged ids, in no order | 10 s | 9 s |
| `meters set --list` of every meter's interval | 6 s | 116 s |

These were the costs of five replicas. The last run of five nodes shared its cores, and gave the worst waits.

| nodes | replicas | CPU of all nodes, for each report | peak memory of all nodes | receipt, median | receipt, 99th percentile |
|---|---|---|---|---|---|
| 3 | 3 | 77 to 79 µs | 2.9 to 3.2 GB | 67 to 68 ms | 116 to 131 ms |
| 5 | 3 | 98 to 105 µs | 4.2 to 4.5 GB | 67 to 73 ms | 116 to 162 ms |
| 5 | 5 | 113 to 123 µs | 5.3 GB | 65 to 103 ms | 114 to 602 ms |

## What was untrue

- `--version`, `status` and `reweave_build_info` gave Go's version of the module, and not the release.
- The example of `meters correct --readings` lacked `--wrong-key`, without which nothing is corrected.
- The unit `reweave-backups` took no `OPTIONS`, and the manual did not say where it may write.
- The exit statuses 4 and 5 were missing from their table, and the role `viewer` from the help of `credential admit`.
- Stations find a restored cluster by themselves only at the old addresses.
- Two remarks on upgrades applied only to earlier ones.

## What is left

- After a restore, `status` says that a consumer "has missed" readings unless stations send them again, even once all have.
