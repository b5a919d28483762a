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

Two runs are few, and release 0.5 was not run beside them, so they do not show that the cause is gone. The line stays among the known issues.
