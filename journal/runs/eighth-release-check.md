# The last check of release 0.7

The last fix is 8333503d. Models did all of this, on one machine of 32 cores.

| check | code | result |
|---|---|---|
| [The independent record check](testers/core5-0.7.md), with seed 155178639 | The last fix | All nine runs passed, with accepted losses, restores, five replicas, standbys and erasures. |
| The same, with seed 2098667127 | ad149d69 | Eight of nine runs passed. The checker was wrong in `loss`, and was mended. |
| 3,000 runs of the simulation, from seed 9400000 | The last fix | All passed. |
| 3,000 from seed 9300000 | 9d1d919e | One failed, for [a bug that the last fix mends](../bugs/pending-session-follows-a-join.md). |
| 2,508 from seed 9200000 | 4a1db6bd | All passed. |
| [A loaded upgrade from 0.6](testers/tools5-0.7.md), back, made final, and restored | The last fix | Each store had all 24,968 readings once. |
| `experiments/releases/run.sh`, which opens every release's data, backups and spools | 93ad6663 | It passed. A run on the last fix had no failure, but had not ended when this was written. |
| `experiments/shardlogs/run.sh` | b2f6f6c5 | This tree and 0.6 agreed on 3,333 logs of 0.6's leaders and 40,794 of this tree's. |
| The 271 scripts that the testers had left for release 0.6 and earlier | 9d1d919e | See below. |
| 136 scripts of `experiments/finds` that those lack, or that were adapted | f9bc1ba7 | All ended as listed. |
| [The main job beside 0.6](cost-of-the-fixes-0.7.md#the-last-fix-at-full-size) | The last fix | Every audit was clean. |
| The README's two commands, from a fresh clone on 2 cores | 4931aecc | Both passed. The tests took 333 s once compiled, on a busy machine. |
| `.ci/run` | The last fix | It passed, in 2,146 s. |

Of the 271 scripts, 264 passed. `reboot-strands-a-cold-backlog` and `noise-builds-unused-tables` showed their listed bugs. `snapshot-deletes-good-readings` could not send its load on crowded cores, and passed on free ones.
Four cannot run as they were written, and [their adapted copies](../bugs/adapted-scripts-0.7.patch) passed. They are `emptied-shard-leaks-erased-backlog`, `handover-before-upgrade-takes-reports`, `lost-machine-doubts-seconds` and `standby-takes-over-as-server-returns`.

An earlier run of 156 of them, on 15bfeefc, had seven at a time on five busy cores. Four could not finish there, and the nodes of `open-files-at-start-lose-log` fell silent, which failed it. All five passed one at a time.

The last fix has had no second reader. The latest testers and checkers still found new bugs, so there are surely more.
