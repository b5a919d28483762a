# The loss of every disk, with 27 million meters

    AGE=2m SEED=4401 SERVE_FLAGS='--history-bytes 1GB' benchmarks/run.sh disaster

This is one run of d41f45e4. Three nodes of 4 cores and the load had 18 cores of a virtual machine whose load average was 25 to 100.
**It was scaled:** the backup was 2 minutes old, and not 15. No table was read. The run took 17 minutes, and about 33 GB of disk.

The goal was met. Of 18.2M readings, no acknowledged one was lost, wrong or repeated, and the cluster was open 178 s after the loss. The table at the end has the steps' times, beside two smaller runs.

- **Memory.** `restore` peaked at 704 MB, against 2.9 GB in release 0.5. Samples every 4 s lay between 200 and 670 MB, and did not rise from shard to shard. That is about 290 bytes for each session of one shard, so it follows the size of a shard, and was left.
- **Catching up took 264 s more.** The stations sent 14.1M reports again, at about 70,000 a second, beside the outage's backlog and the live traffic. At that rate a backup of 15 minutes would add about 17 minutes, which was not run.
- **Reports that were offered meanwhile waited up to 8.4 s** for their acknowledgements, and 7.2 s at the 99th percentile. The median was 135 ms. I did not trace that, and the load's own lateness was not recorded.

An earlier run, with 5M meters and 5,600 readings a second, was open after 48 s and had caught up after 61 s. Its `restore` took 17 s and 179 MB.

[A likely cause](../bugs/opening-rush-delays-new-reports.md) of those waits was later traced at a smaller size, and mended.

| | 1M meters, 3,000 readings a second | 8M, 8,900 | 27M, 30,000 |
|---|---|---|---|
| The backup | 2.4 s, 126 MB | 24 s, 904 MB | 35 s, 3.0 GB |
| Its CPU, on all nodes and in the scheduler | 1.1 s and 1.4 s | 15 s and 9.0 s | 32 s and 27 s |
| The 99th percentile of acknowledgements, before and during it | 106 and 110 ms | 226 and 438 ms | 118 and 271 ms |
| Its age at the loss | 30 to 40 s | 30 to 40 s | 2 minutes |
| `restore`, and its memory | 6 s, 87 MB | 26 s, 255 MB | 66 s, 704 MB |
| The import of every meter | 7 s | 44 s | 98 s |
| From the loss until the cluster is open | 16 s | 76 s | 178 s |
| Until the stations have caught up | 25 s | 122 s | 442 s |
| Readings recovered, at first and when sent again | 97.2% and 98.4% | 96.8% and 98.1% | 98.1% and 98.2% |

While 27M meters caught up, the 99th percentile of new reports' acknowledgements was 7.2 s. The stations sent without [turns](../../docs/overload.md#backlog), unlike an agent. The scheduler needs 80 MB for a directory, and `restore` holds one shard at a time.
