# Against other methods


    go run ./experiments/rivals --seed 9301 --seeds 1 --lost 4000 --tables rivals --plot docs/recovery.svg

These logs have random payloads and the project's own damage. The figures are good to about 1.5 points.

![Share recovered by each method](../docs/recovery.svg)

| recovered, % | `lean`, `bytes` | `lean`, `symbols` | `strong`, `bytes` | `strong`, `symbols` |
|---|---|---|---|---|
| Majority vote | 0.3 / 10.4 | 0.6 / 12.7 | 0.2 / 10.2 | 0.6 / 13.5 |
| Bit search, as in OPR | 3.6 / 23.2 | 6.8 / 31.5 | 3.5 / 23.0 | 7.2 / 32.7 |
| Chunk splicing, as in ECCR | 4.5 / 27.2 | 5.7 / 29.0 | 6.1 / 31.1 | 7.1 / 33.7 |
| Ideal splicing, which bounds those methods | 6.8 / 35.4 | 7.9 / 36.0 | 7.2 / 36.2 | 8.5 / 37.2 |
| Reweave | 46.5 / 64.0 | 65.6 / 77.4 | 82.6 / 89.1 | 94.5 / 96.6 |

The rivals are this project's own implementations, and use Reweave's frames and checks. OPR (Balanuta et al., MobiSys 2020) also uses
the signal's strength across the packet, which stock gateways do not report. ECCR is described in arXiv 2109.05193. None of them can help a packet that only one station heard,
and on a normal day that is nine in ten of the lost ones.

## The project's own models

    go run ./experiments/rivals --seed 9101 --seeds 1 --lost 15000 --tables history --payloads water-log-1h.jsonl

These [models](../docs/simulator.md#damage-models) damage each copy by itself, and flatter repair. `bytes` stays the benchmarks' model, so that releases can be compared. Each cell is for a normal day / a storm, and is good to about half a point.
Version 3 trades some of these for collisions: on a normal day under `bytes` it recovers 97.5, and `conformant` 92.7.

| recovered with version 2 of `full`, % | |
|---|---|
| `bytes` | 98.5 / 99.3 |
| `symbols` | 99.7 / 99.9 |
| `bytes`, with a leak in each lost reading | 91.3 / 94.6 |
| `bytes`, with FOpts in every uplink | 91.0 / 94.4 |
| `bytes`, with random payloads | 58.7 / 72.6 |
