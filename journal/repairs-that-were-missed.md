# What mending the missed repairs cost

Several bugs of 94be405 stopped repair in traffic that the simulator does not make: equal FOpts, equal damage, mixed lengths, short frames and explicit ones.
Each has a file of its own. This one compares the scorer's figures before and after all of their fixes, on the same seeds.

    go run ./experiments/rivals --seed 9101 --seeds 1 --lost 2500 --tables history --profiles full,lean,strong --payloads water-log-1h.jsonl
    go run ./experiments/rivals --seed 9301 --seeds 1 --lost 2000 --tables models

| recovered, %, on a normal day / in a storm | 94be405 | after |
|---|---|---|
| `full`, `bytes` | 98.6 / 99.2 | 98.6 / 99.2 |
| `lean`, `bytes` | 90.5 / 94.9 | 90.5 / 94.8 |
| `strong`, `bytes` | 97.8 / 98.6 | 97.8 / 98.6 |
| `full`, `lost-tail` | 93.0 / 95.6 | 93.0 / 95.6 |
| `full`, with FOpts | 90.3 / 94.3 | 90.6 / 94.4 |
| `full`, `weak-bursts` | 93.1 / 85.2 | 93.6 / 85.8 |
| `lean`, `weak-bursts` | 85.1 / 78.7 | 85.9 / 79.7 |
| `full`, `bytes`, random payloads | 57.7 / 73.3 | 57.8 / 73.3 |

No figure of the first command fell by more than 0.1 points. Of the 56 blind ones of the second, which are rounded to whole points, six rose by one or two, and one fell by one.

Failed tag trials for each reading went from 0.16 / 0.81 to 0.11 / 0.72 for `full` with `bytes` damage. The largest rise was from 3.82 to 4.22, for `full` in a storm of `weak-bursts`.

The scorer took 5% more CPU: 196 s against 186, in one run of each side by side on a busy machine, with `--lost 1200 --profiles full`. That includes making the logs, so the search's own share grew by more.
Its mean times for a lost reading were up to half as long again in most rows, but on that machine they varied as much between runs.

The scorer is one node, so it shows neither the further strays nor the referrals. These runs have no noise. Nothing was measured on a cluster, or at 27 million meters.
