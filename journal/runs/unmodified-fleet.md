# 27 million unmodified meters on three nodes

**The question.** Does a cluster repair as much of an unmodified fleet as the scorer says, through a failover, within its income, and with no clean frame delayed?

    SEED=4242 SETTLE=120 DURATION=6m benchmarks/run.sh plain
    SEED=4242 SETTLE=120 DURATION=210s MODEL=symbols benchmarks/run.sh plain

Each ran once, on commit be4472d1, with three nodes of 4 cores on one 32-core virtual machine. The meters send water readings, 43% with FOpts, in a regional storm. The stations pass the CRC, and a node is killed after 180 s.
The scorer had 15 s of the same scenario and seed, with `--repair-income` 0.06 and 0.015.

| | `bytes` | `symbols` |
|---|---|---|
| Readings with no clean copy | 761,718 | 444,161 |
| Recovered, after the first 120 s | 79.8% | 87.2% |
| The worst 30 s | 79.7% | 87.1% |
| The scorer, in the steady state | 78.5% | 83.4% |
| Wrong, duplicate, missed, late or unresolved | 0 | 0 |
| Longest wait for a receipt around the kill | 0.44 s | 0.45 s |
| Delivery, median and 99th percentile | 67 ms and 2.1 s | 66 ms and 2.1 s |
| CPU of all nodes, for each report | 40 µs | 44 µs |
| A node's peak memory | 5.9 GB | 5.9 GB |
| Trials charged after 120 s, in all seven buckets | 47 | 365 |
| Trials earned meanwhile | 27 | 10 |

A clean frame that had to wait for a second would have failed the audit. The 99th percentile is that of repaired readings, which wait about 2 s for their siblings.

## Was that the steady state?

**Under `bytes` it was close, but the run does not prove it.** The price had settled, at the allowance of a full bucket, which is 0.113 expected trials a second. The charges passed the income by less than one lump, so they cannot tell either way.
In a smaller run with each failure logged, the real cost was 0.07 a second at that allowance, against the 0.06 that clean frames leave. The bucket would so settle at about 95%.

**Under `symbols` it was not.** Clean frames leave only 0.015 a second, so the bucket would fall to about 60% within days, and the share towards the scorer's. The run shows the first day of a new cluster.

We did not find a way to reach that level in a run of minutes, short of an option that lifts or drains the budget.

## What the 365 trials were

The run did not log them. One with 2 million meters did, for 70 s at 25,000 readings a second. Repair cost about 0.05 a second once it had settled.
But one in 50 of the copies that passed the radio's CRC was a trial at an old counter that is open, which is what a neighbour has after a first import. At 27 million meters there are 13 times as many neighbours, so that makes about 2 trials a second, and chance lumps can make up the rest.

Those trials have [their own bucket](../../docs/risk.md#damage-that-the-radio-misses), which they would empty in about an hour. It gets no surplus, so that takes nothing from live frames or from repair. But frames that lay over 512 counters back then waited for it, which has [since been mended](../bugs/misheard-copies-stop-old-backlog.md).
