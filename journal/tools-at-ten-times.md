# The tools at ten times their input

**Question.** Does any tool grow faster than its input, and which is furthest from what a fleet ten times Fernmoor's would ask of it?

    go test -tags integration ./internal/forward -run '^$' -bench Tools -benchtime 1x -timeout 40m -meters 10000000 -readings 3000000

The usual input is a million meters, and 300,000 clean readings that were heard three times. Forwarders clear those as a backlog, and `restore` reads them from PostgreSQL.
The agent gets 50 frames a second for 10 s. Three nodes and every target ran on one machine, once at each size, at commit aa1207a.
They shared 14 cores with a load of about 50 at the usual size, and of 60 to 140 at ten times it. So compare the CPU, and take the times as upper bounds.

| | usual: s | CPU s | MB | ten times: s | CPU s | MB |
|---|---|---|---|---|---|---|
| `meters import` | 3.5 | 2.0 | 117 | 96 | 19.7 | 733 |
| its nodes | | 9.4 | | | 95 | |
| `explain`, of the oldest reading | 0.07 | 0.03 | 31 | 0.09 | 0.05 | 31 |
| `meters history` | 0.08 | 0.03 | 30 | 0.11 | 0.05 | 32 |
| `tail` | 0.8 | 1.0 | 147 | 13.8 | 8.9 | 174 |
| `tail --audit` | 2.1 | 2.5 | 155 | 27.7 | 24.2 | 166 |
| `meters export` | 2.0 | 1.7 | 42 | 24.8 | 18.8 | 47 |
| `meters worst` | 0.08 | 0.05 | 31 | 0.29 | 0.06 | 31 |
| `report` | 0.04 | 0.04 | 31 | 0.05 | 0.04 | 30 |
| `backup` | 2.7 | 3.1 | 565 | 16.0 | 15.9 | 565 |
| `restore` | 2.6 | 2.2 | 489 | 16.0 | 9.5 | 556 |
| `forward postgres` | 2.1 | 0.9 | 210 | 20.1 | 8.6 | 251 |
| `forward kafka` | 3.1 | 1.5 | 261 | 32.1 | 14.7 | 297 |
| `forward mqtt` | 6.7 | 4.3 | 272 | 68.4 | 53.0 | 288 |
| `forward network-server` | 6.4 | 2.9 | 376 | 56.7 | 26.8 | 396 |
| The agent | 10 | 0.26 | 18 | 10 | 0.76 | 19 |

No tool's CPU grew more than 12.4 times, and only the import's memory grows, by about 70 bytes a meter. `report` has since begun to count silent meters, which costs what `meters worst` does.

## The worst gap

A fleet ten times as large sends 300,000 readings a second, and no single forwarder took that. Three of them can be split with `--share`. Kafka's cannot, so it was the one hard limit.
It encoded a transaction's records on one core while the broker waited, and now uses all.

| `BenchmarkCommit`, readings a second, three runs in turn | before | after |
|---|---|---|
| 8 cores of its own | 236,000, 255,000, 247,000 | 716,000, 710,000, 731,000 |
| Cores shared with a load over 100 | 128,000, 96,000, 208,000 | 134,000, 161,000, 214,000 |

That leaves out reading the feed, and the broker is franz-go's in-process one. The gain needs free cores.

MQTT is the slowest, so I tried its settings first. On 18 cores of their own, one run each, 589,000 readings went into Mosquitto:

| | s |
|---|---|
| As built: 8 connections, groups of 16,384 | 6.3 |
| 24 connections | 7.1 |
| Groups of 65,536 | 5.5 |
| Both | 6.5 |
| A quarter of the garbage collections | 6.1 |

None is clearly better. A third of its CPU is making messages and a fifth is system calls. It was left as it is.
