# Searching the frames of unmodified meters

## The problem

A `plain` frame has no checks but the radio's CRC, which stock gateways do not even pass on. Its MIC has 32 bits, and at 27 million meters the budget buys one failed trial for 20,000 to 80,000 lost readings.
So a ranking is not enough. Each candidate needs a chance that is right down to 10⁻⁵, and the search must take about 0.1 ms.

A prototype had shown 78 / 85% with the CRC at 27 million meters, and 63 / 65% with stock forwarders at 500,000. It took 2 ms, was given the grouping, and had no FOpts.

Unless they say otherwise, the figures below are from the solver alone, which is given the grouping and the sender. They are for the recorded hourly water readings with 43% FOpts, on seed 1, for a normal day / a storm:

    go run ./experiments/chances -payloads water-log-1h.jsonl -damage bytes -crc -lost 60000

A *price* is how many readings a trial must be expected to save. With the CRC, 256 costs about what 27 million meters earn under `bytes`. Without it, 4 does so for 500,000 meters on a normal day, and about 55 in a storm.

## The design

We kept the prototype's idea. Each kind of damage is a chain whose state follows from the errors so far, so a frame has one path for each kind. The forward sum is then the evidence, and paths can be listed without repeats.
Three changes made it 12 to 20 times as fast:

- The graph steps by nibbles, with 16 edges a node in place of 256. Low nibbles after which the prior is flat share a node.
- All kinds of damage, and the accounts in which copies share theirs, are in one graph. One beam prunes them together.
- Edges are kept, so the backward pass, the listing and the chance of a near MIC all reuse them.

We did not extend the search for tagged frames. It solves for erasures and ranks the results, and has no sum over what it has not found, which is just what a chance needs.

## What was tried

| change | with the CRC, at 256 | stock, at 4 | kept? |
|---|---|---|---|
| First version, with fixed chains | 77.2 / 85.3 | 56.6 / 71.3 | |
| Chains that are learnt, and know a burst's age. It takes 25% longer | 77.7 / 85.6 | 56.6 / 71.4 | Yes |
| FOpts as MAC commands, each byte given the parse of those before, together with the next row | 78.4 / 86.0 | 58.3 / 72.5 | Yes |
| Keeping an eighth of the models' allowance for leaks, alone | 0.1 more | 1.5 / 1.0 more | No |
| A beam of 2⁻¹⁴ in place of 2⁻¹⁶ and 2⁻¹⁸. It takes 20% less | 0.2 more | 0.3 more | For a lone copy's body |
| 8,000 steps of listing, or 300,000, in place of 30,000 | The same, or 0.1 more | | 12,000 |
| Two clean nibbles end a burst, in place of three | The same | 0.3 less | No |
| Merging an edge's look-up with its neighbour's | No faster | | No |
| Six earlier readings in place of two, in `sim score` | The same | The same | |

**The allowance for leaks** was the main reason why the chances were too modest. But without it, lost readings that show a leak fell from 45 / 64% to 12 / 37% at that price. Those matter most, so it stays.

**The coarse beam was wrong for several copies.** Stock frames that were given a risk under 10⁻⁵ failed 4 times in 63,000. Two copies' errors had begun together, or a short burst lay beside another copy's long one, and the true path fell out
before the evidence came. Those graphs now keep 2⁻²¹, and then none of 49,000 failed. The same beam lost most of a burst in the MIC, where it spreads over 16 paths a nibble, so the MIC keeps 2⁻¹⁷.

**Headers.** We first trusted a meter's registered type, ADR bit and port to 99% or more. A list from a network server has none of them, and a wrong port then looks like a burst that the search is sure of. How far they hold is now learnt.

**Grouping.** The tagged frames' test of likeness counts the header. Two meters' `plain` frames with equal FOpts pass it, so for those it leaves the header out. And a stray has no sender with it, so the node that gathers it refers each copy to its siblings' addresses.

## Calibration

These are the first candidates of a million lost frames in a storm, with the CRC, on seed 4302. Each cell has the charged failures that were expected, and those that came.

| risk | `bytes` | `symbols` |
|---|---|---|
| Over 0.1 | 1,572 and 1,393 | 202 and 189 |
| 0.01 to 0.1 | 467 and 453 | 242 and 234 |
| 0.001 to 0.01 | 62 and 87 | 59 and 62 |
| 10⁻⁴ to 0.001 | 12 and 11 | 8.5 and 8 |
| Less, which is four in five | 2.5 and 1 | 2.2 and 0 |

Without the CRC, failures are 0.6 to 0.9 of those expected, down to a risk of 0.001. A leak in every lost reading, which the models have not seen, makes them up to three times as many. So they are for random payloads in a storm under `symbols`, probably since those copies get the coarse beam. The price then rises, and the cap never depends on any of this.

## Offering early

An early offer can save a confirmed meter its retry. But on a normal day two in three damaged copies have a clean sibling on its way, and a trial on those is all cost.
These are from `sim score` at 27 million meters with the CRC and `bytes`, on seed 11:

| rule | recovered | of those, at once |
|---|---|---|
| Never early | 76.2 / 84.2 | None |
| Any candidate of 99% | 75.3 / 83.8 | 96 / 98% |

So it costs 0.4 to 0.9 points, and with stock forwarders at 500,000 meters it cost nothing. On a cluster under `symbols`, 80 of 88,000 tries were early ones that failed. Each had used up its counter's test, and the later tries cost 50 trials more.
Only confirmed frames are now offered early, which are a quarter of the simulator's. That also saves three quarters of the early searches.

The rest wait 2 s and not the whole 3 s of an uplink's lag. About one sibling in a hundred comes in that last second, and a search that is late still ends before its copies are given up.

## The goals

[recovery.md](../docs/recovery.md#unmodified-meters) has the results. The goals were 80 / 85 with the CRC at 27 million meters, and 65 / 65 with stock forwarders at 500,000. Under `symbols` they are met, but for 64.4 in place of 65. Under `bytes` they are missed.

Of 11,055 lone copies under `bytes` with the CRC, at a price of 256:

| | share, % | recovered, % |
|---|---|---|
| The MIC or the CRC is damaged | 23.3 | 7 |
| The address is, and they are not | 15.0 | 91 |
| Neither is | 61.8 | 95 |

The first row is the limit. Once the CRC has been spent on the MIC, nothing checks the body, and a second burst in the bytes that vary is about one in a hundred. Even at a price of 1, the solver alone recovers only 82.5 / 88.6.
With all of the other two rows, lone copies would give 78%, and a normal day 80%.

Without the CRC, a lone copy that looks mended still has a risk of 1 to 2%, from a second burst in the bytes that vary or over all of the MIC. A storm at 500,000 meters can pay for 0.25%, so the result falls steeply with the price: 66% at 16, and 52% at 64.
The prototype's near set was a quarter of all MICs, where the proof allows a 64th. FOpts cost 0.5 to 2 points, since a burst over them often reaches the reading's clock too.
The scorer is also cautious: it spent 85 to 92% of the income by the expected cost, and the real charges were 60 to 80% of that income.

`sim score` gives 1 to 4 points less than the solver alone. About one point is senders that the index does not find. We did not find the cause of the rest.

Not tried: rebuilding a lost reading from the log in the meter's next one, which would make the body certain an hour later, and links between bytes as a joint prior.

Frames with a tag are as they were. On a storm of 20,000 `full` readings with noise, the code before and after recovered the same 6,367 with the same 6,740 failed trials. A search took 60 and 65 µs before, and 57 and 64 after, run in turn.

A search of a lone copy takes 0.1 ms at the median and 0.13 to 0.2 ms on average, on a machine that had more work than cores (`go test ./internal/core/trellis -bench .`). That is above the goal. Most of it goes to the twelve nibbles of the MIC and the CRC, and to the bytes that vary.
For a lone copy the former depend only on the damage and not on the frame, so they could be computed once. That is not built.

## The pilot

The pilot had taken a repaired reading for a delivered one, once the cluster began to repair them. It would then have lent damage that can be repaired, to the readings that could not be. It now counts every reading with no clean copy as lost.
These runs of `TestAccuracy` have seed 56, and each cell has the estimate and the truth:

| fleet | stock | with the CRC |
|---|---|---|
| `bytes/storm/series/fopts` | 38.9 and 37.0 | 85.8 and 87.3 |
| `symbols/storm/series/fopts` | 59.3 and 56.7 | 90.0 and 91.9 |
| `weak-bursts/normal/water/weak` | 35.7 and 34.1 | 75.6 and 73.7 |

A smaller sample of the last was 3.5 points too high, so the low end of these rows' ranges allows for 4 points. On three nodes whose stations passed on the CRC, the pilot said 86.2% and the cluster had recovered 86.9%.

## The scorer's steady state

A log of 10,000 lost readings may spend half a trial at 27 million meters, so its real charges say nothing, and a shard's opening balance would hide any excess.
The scorer holds the price, and moves it until the expected cost fits the income, unless the charges are clearly higher. The table above is why the expectation may stand for them.
A power law for the next price took up to five plays without the CRC, whose curve has a cliff. It now comes from the last play's candidates.
