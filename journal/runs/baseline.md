# The baseline

Commit `96ee495`, tagged `baseline`, is the first whole system: the `strong` and `plain` profiles and a first
`lean`, splicing from the stations' marks, Raft groups of three, TLS, both feeds, the simulator and the
auditor. It has no solver. Its frame layout is not version 1.

## The run that qualified it

    reweave sim run --profile strong --scenario storm --rate 10000 --kill-at 5s

10 s, 1,800 stations, 1M meters, on a 32-core machine that was busy with other work.

| | |
|---|---|
| Reports offered and acknowledged | 295,988, none refused |
| Readings with no clean copy | 32,623 of 99,807 |
| Recovered within 10 s | 11,006: 33.7% of them, and 88% of ideal splicing (the bar was 60%) |
| Airtime per delivered reading, 64-byte frames | 0.971 of today's |
| Wrong, duplicate, missed, unresolved | 0, 0, 0, 0 |
| Acknowledgement p99, and longest | 200 ms, 433 ms |
| Slowest verdict | 6.2 s |

## Measuring against it

`benchmarks/run.sh baseline` builds both commits and runs each one's own `sim run` in turn, so that a change
of frame layout or API cannot break the comparison. The figures are in
[docs/performance.md](../../docs/performance.md).

The baseline's player registers one marker meter outside the fleet's address prefix. That later cost the
solver about 12% of its `lean` recoveries, until it was found. Splicing uses the prefix only to discard
candidates, so the baseline's own figures should not be lowered by it.
