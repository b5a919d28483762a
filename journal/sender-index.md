# The sender index

One lost frame in seven has a damaged address. Its cipher text still names its sender, if each meter's expected
cipher text is indexed. There are 27M meters, 550 MB, and a lookup for every piece of noise.

## Size and staleness

These were settled on paper.

| option | why not |
|---|---|
| 32-bit entries: an address and 7 check bits | One look-up in ten has a false hit, which may cost a message to another node |
| Two masks for each of two counters | 108M entries fill nine tenths of the table, and 6% overflow |
| Let old entries age out | A quarter are gone before they are used, and slow meters lose most |
| A generation number for each address | Meters share addresses, and would void each other's entries |

So a bucket is one cache line of 14 entries of 36 bits, and a meter has three. A delivery works out the entries that
the old trace gave, and removes them. What that misses, because the model has changed, sinks to the end of its bucket
and goes first. Among 27M meters it finds 99.6%, with 0.009 false hits a look-up.

The price is time: entering a reading takes about 2 µs, where 1 was the aim. A quarter is the table, and three tenths AES.

## Which entries

Share recovered, `spread`, on a normal day:

| entries | hourly log | the same, 60% unheard | indoor sensor, most unheard |
|---|---|---|---|
| One | 96.2 | 91.8 | 86.3 |
| Two for the next counter, one for the counter after | 98.1 | 93.3 | 88.9 |
| The best three for the layout's gaps (chosen) | 98.2 | 93.6 | 89.1 |
| Up to ten (chosen where meters want them, and 540 MB allows) | 98.5 | 96.3 | 92.1 |

`sim score` always has three, as 27M meters would. Where a mask lies hardly matters: doubling or halving the
penalties for lying near the address, for width and for overlap moved recovery by under 0.05.

Not tried: moving a silent meter's entries on as its readings fall due. It would give large, lossy fleets the
last row, but needs each meter's clock.

## Measured

Each meter has three entries, usually two for its next counter and one for the counter after. If meters
often go unheard they get up to ten, as far as 540 MB allows.

| | |
|---|---|
| Senders found by an undamaged cipher text, among 27M | 99.6% |
| False hits, a look-up | 0.009 |
| Look up | 0.6 µs |
| Enter a reading | 2 µs |
| Push a reading into its trace | 70 ns |
| Learn, fits included, at 30,000 readings a second | 0.3 µs |
| Predict every bit of a reading | 3 µs |

These are from `go test -bench 'Reading|Index' ./internal/core/history -meters 27000000` (with `-benchtime 18000000x`
for learning), on one core of a busy AMD EPYC.

These figures are of a table that was filled once. One that is in use lost far more, so an entry now has [two buckets](two-buckets.md).
