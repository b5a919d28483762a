# The first load after an import of 27 million meters

On ca0658d6, 27M meters [once met 50,880 refusals](known-bugs-of-0.5.md) in the first 7 s of load, while the nodes logged "filling the index of senders afresh". That run had nodes of 2 cores, and a disk that others shared.
Each meter had one earlier reading. So the models first learn to predict as the load begins, and every node then makes and fills an index of 27M traces. These runs of 3f3d1d7e repeat that, side by side on a busy machine:

    reweave sim run --cores-per-node 2 --profile lean --frame-version 1 --payloads water --earlier 1 --scenario normal --meters 27000000 \
        --rate 10000 --stations 600 --duration 25s --timeline 1s --second-passes 0s --serve-flags='--history-bytes 1GB' --seed 60601

| seed | the nodes' files | refused | receipt p99, longest, ms | load late, at most |
|---|---|---|---|---|
| 60601 | On a shared disk | 0 | 357, 631 | 324 |
| 60602 | In memory | 0 | 416, 726 | 293 |

Both audits were clean. Every node logged that line within the load's first 2 s. In a profile of 12 s, the filling took 0.38 of a core, and the whole node 1.05 of its 2.
[The half hour with faults](thirty-minutes-with-faults.md#the-repeat) refused nothing after its import either, but its index was full before the load began.

## With release 0.5 as a control

Those two runs had no control. So ca0658d6 and eb0e630d then ran the same command, each with its own load generator. The older one lacks `--frame-version` and `--second-passes`, and needs neither.
A run takes six minutes, so in each of two rounds three clusters started together. Each had 10 cores of a fresh 32-core virtual machine, and they shared its disk.

| round | seed | commit | refused, of 740,000 | receipt p99, longest, ms | recovered, % | load late, at most, ms | import and earlier readings, s |
|---|---|---|---|---|---|---|---|
| 1 | 98201 | ca0658d6 | **130,101** | 10,086, 13,031 | 80.5 | 68 | 291 |
| 1 | 98211 | ca0658d6 | **139,971** | 11,213, 13,037 | 79.8 | 74 | 292 |
| 1 | 98201 | eb0e630d | 0 | 174, 370 | 83.2 | 80 | 304 |
| 2 | 98202 | ca0658d6 | 0 | 442, 774 | 82.2 | 21 | 297 |
| 2 | 98202 | eb0e630d | 0 | 158, 499 | 83.0 | 23 | 314 |
| 2 | 98212 | eb0e630d | 0 | 125, 231 | 83.1 | 26 | 310 |

Every node logged once that it filled its index afresh. Release 0.5 refused from the load's third second to its thirteenth, and over 95% of the refusals were `SHARD_UNAVAILABLE`.
Its run on seed 98211 failed its audit with late verdicts. The other five audits were clean.

So release 0.5 refused in two runs of three, and this release in none of its five. The symptom has only ever been seen on release 0.5, and the line has left the known issues.

**Not shown.** The cause was not traced. The two runs that refused did so at the same time, so they may be one event, such as a stall of the shared disk.
The newer cluster beside them began its load about 12 s later, and so would have missed most of such a stall.
