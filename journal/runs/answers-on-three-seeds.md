# Answers on three seeds

Each run lasted 30 s, with the nodes, one forwarder, the agents and the mocks all on 4 cores of a Xeon. No audit found a wrong, doubled or missed reading.
The `-unmodified` cases ran on 0dcef1fb. The others ran on 4773299d, and seeds 81003 and 82001 to 82003 also counted a retry at a fifth station.

| seeds 81001, 81002, 81003 | transmissions for a confirmed reading | clean p50, ms | clean p99, ms |
|---|---|---|---|
| `normal` | 1.013, 1.005, 1.004 | 26, 27, 26 | 48, 50, 48 |
| `normal-unmodified` | 1.057, 1.043, 1.048 | 1, 1, 1 | 2, 2, 3 |
| `storm` | 1.016, 1.006, 1.006 | 27, 27, 28 | 50, 50, 51 |
| `storm-unmodified` | 1.514, 1.466, 1.477 | 1, 1, 1 | 3, 3, 3 |
| `quiet` | 1.005, 1.000, 1.003 | 13, 15, 15 | 27, 26, 28 |

## The counts against the truth

    METERS=200000 RATE=5000 CASES="fleet fleet-kill" benchmarks/run.sh answers

| case, seed | retries needed | unmatched | ambiguous | heard: true, reported | saved: true, reported | late: true, reported |
|---|---|---|---|---|---|---|
| `fleet`, 82001 | 41 | 2 | 6 | 183, 181 | 2,435, 2,434 | 1,772, 1,772 |
| 82002 | 48 | 4 | 17 | 400, 399 | 2,473, 2,471 | 2,067, 2,067 |
| 82003 | 34 | 0 | 3 | 240, 237 | 2,692, 2,691 | 1,935, 1,935 |
| `fleet-kill`, 82001 | 34 | 2 | 7 | 273, 271 | 2,440, 2,436 | 2,599, 2,586 |
| 82002 | 49 | 8 | 19 | 460, 458 | 2,465, 2,462 | 3,083, 3,053 |
| 82003 | 31 | 0 | 4 | 265, 262 | 2,690, 2,690 | 2,842, 2,811 |

The last one to three retries of a run were not traced. A shard remembers only four stations of a transmission, and the truth all.
With a node killed, up to 1.1% of the late answers are missing, since nothing acknowledges those. 98.0 to 98.2% of the prompt frames then made RX1: the only forwarder's death pauses every shard for 0.9 to 1.0 s of the 30.

## `fleet-unmodified`

I suspected the mock server, since without a forwarder each of 80,000 copies a second is a datagram of its own. But alone, from 1,800 sockets, it took 120,000 a second with no loss, and lost 0.007% of 160,000.
At 5,000 readings a second, the process with all the agents took 1.33 cores for unmodified meters, and 1.16 for `full` ones. At full size it already took 12 to 14 cores, and the host withheld four.
So that process is the likelier cause. It could not be shown on 4 cores, and nothing was changed.
