# Estimating the gain before any meter changes

Every recovery figure came from simulated damage, and a utility had to change firmware to learn its own. Yet the audit feed
already holds each damaged `plain` copy, and the readings feed each payload. The pilot is a client of those two.

## What is replayed

The first idea was to strip the clean copies from delivered transmissions and repair what is left. It was not built: that sample has
the wrong numbers of copies, and no meter that a single station hears, which is where most losses are. So each lost reading keeps its own
copies, stations and retries, and borrows only masks, all from one transmission where possible so that correlation survives.

The whole sample goes through package `score`, clean readings too. Repair learns its habits and earns its risk budget from those,
so a log of lost readings alone would be another system. The score only gained a way to say when each reading was delivered.

## Three things that hide damage

1. **A damaged address sends a copy to another shard**, where no node matches it. That ruled out the cheap way to sample a large fleet,
   which is to read one shard. The pilot reads all shards for windows of time, and matches by bytes. Payloads need hours of one meter,
   so those are sampled by shard.
2. **A lost reading whose every copy has a damaged address looks foreign.** Matched copies show how often that happens, and lost
   readings are weighted by the inverse. In a storm of `bytes`, 11% of the lost were inferred so, and the total was 32.6% against a true 32.6%.
3. **The agent dropped a frame whose first byte was hit.** The player does not use the agent's triage, so no simulation would have shown
   this; it came from reading the code. Imputing that damage from the rest of the frame would break the alignment of symbols. The agent now
   passes any frame with a bad CRC that has a registered length, and the report names the bias if first bytes are hit too seldom.

## Bytes that are never seen

Gateways give no CRC, and `strong` is 9 bytes longer. Clean interleaver blocks are put in between bursts, and damage that reaches the end
goes on into what is left. At first the number of blocks was rounded down, which left up to 6 bytes to extrapolate and made every lost
tail longer: `strong` scored 78.2 against a true 84.4. Rounding up where the CRC leaves room gave 86.5 against 84.1, on another seed.

## Runs

Each fleet has 45 stations and sends 40,000 readings in a storm, or else 160,000, to three nodes. Cells are pilot / truth, in %.
The truth is `sim score`, which is told the grouping, and not a cluster that runs the profile.

The first four, on seed 1, were the only ones seen before the second table. Nothing was tuned on them.

| fleet | lost | `lean` | `spread` | `strong` |
|---|---|---|---|---|
| `bytes/storm/water` | 32.7 / 32.7 | 93.2 / 94.5 | 97.7 / 98.6 | 97.9 / 98.5 |
| `symbols/storm/random` | 32.3 / 32.3 | 78.4 / 79.5 | 78.4 / 79.5 | 96.3 / 97.0 |
| `bytes/normal/random` | 4.1 / 4.1 | 50.2 / 49.7 | 50.2 / 49.7 | 82.3 / 82.8 |
| `symbols/normal/water+gas` | 4.1 / 4.1 | 93.4 / 95.0 | 98.9 / 98.9 | 98.2 / 99.1 |

Held back, on seed 7. `short` is 12 random bytes.

| fleet | lost | `lean` | `spread` | `strong` |
|---|---|---|---|---|
| `bytes/storm/short` | 34.1 / 32.7 | 66.1 / 68.8 | 66.1 / 68.8 | 93.1 / 92.1 |
| `scattered/storm/random` | 32.2 / 32.7 | 81.3 / 81.9 | 81.3 / 81.9 | 89.2 / 91.7 |
| `neighbour-bins/storm/random` | 32.5 / 32.7 | 80.0 / 81.2 | 80.0 / 81.2 | 87.2 / 89.6 |
| `long-bursts/storm/gas` | 34.0 / 32.6 | 72.4 / 74.5 | 79.1 / 82.1 | 85.4 / 86.1 |
| `mixed/storm/water+random/retries` | 32.7 / 32.8 | 77.8 / 79.1 | 83.6 / 84.5 | 91.4 / 93.2 |
| `lost-tail/storm/water+gas` | 32.9 / 32.6 | 43.2 / 41.9 | 90.4 / 90.0 | 78.2 / 84.4 |
| `pulses/normal/random` | 4.0 / 4.0 | 55.0 / 53.1 | 55.0 / 53.1 | 77.2 / 75.3 |
| `collision/storm/random` | 32.7 / 32.7 | 47.2 / 46.6 | 47.2 / 46.6 | 63.3 / 59.4 |
| `fading/regional-storm/gas/noise` | 6.4 / 6.2 | 72.9 / 72.2 | 83.5 / 82.4 | 83.2 / 82.5 |
| `agreeing/storm/water` | 32.6 / 32.5 | 93.0 / 95.4 | 98.3 / 99.4 | 98.7 / 99.5 |
| `mixed/normal/water/windows` | 2.0 / 4.0 | 82.1 / 82.4 | 97.6 / 97.2 | 90.9 / 92.7 |

Two missed by over 3 points, both for `strong`. The lost tail is explained above. In `collision` the damage grows with the frame's
length, which masks of one length cannot show; it stays a stated bias. The run with windows halved the loss: a window had reached back before the
time asked for, into the clean earlier readings. Windows are now cut to that time.

After those two changes, on seeds 11 and 13 (from `collision/storm/random` on). `series` is recorded household totals, sent every 6 hours. Only `lost-tail` and `windows` had prompted a change.

| fleet | lost | `lean` | `spread` | `strong` |
|---|---|---|---|---|
| `neighbour-bins/storm/random` | 32.6 / 32.7 | 80.5 / 80.8 | 80.5 / 80.8 | 89.0 / 89.7 |
| `symbols-aligned/storm/gas+random` | 32.4 / 32.4 | 85.9 / 88.4 | 88.1 / 89.9 | 97.8 / 98.3 |
| `bytes/storm/water` | 32.3 / 32.3 | 93.3 / 94.3 | 97.5 / 98.7 | 97.8 / 98.6 |
| `scattered/storm/random` | 31.9 / 32.4 | 81.6 / 81.8 | 81.6 / 81.8 | 89.8 / 91.3 |
| `lost-tail/storm/water+gas` | 33.0 / 32.7 | 43.5 / 42.7 | 90.7 / 90.1 | 86.5 / 84.1 |
| `collision/normal/water` | 4.1 / 4.0 | 86.9 / 87.7 | 95.8 / 95.9 | 89.0 / 86.8 |
| `pulses/storm/gas/retries` | 32.4 / 32.4 | 97.2 / 98.0 | 98.5 / 99.0 | 98.5 / 98.8 |
| `long-bursts/storm/water/noise` | 32.9 / 32.6 | 81.5 / 83.8 | 88.1 / 90.1 | 90.7 / 92.2 |
| `agreeing/storm/random` | 32.3 / 32.4 | 49.9 / 51.6 | 49.9 / 51.6 | 94.9 / 94.9 |
| `symbols/storm/random` | 32.4 / 32.4 | 77.8 / 80.3 | 77.8 / 80.3 | 96.8 / 97.2 |
| `collision/storm/random` | 32.0 / 32.1 | 47.0 / 47.8 | 47.0 / 47.8 | 64.3 / 60.5 |
| `bytes/storm/series` | 32.1 / 32.1 | 91.1 / 92.9 | 95.8 / 97.1 | 97.6 / 97.8 |
| `fading/normal/series` | 4.0 / 4.0 | 74.7 / 74.2 | 80.1 / 79.9 | 81.8 / 81.8 |
| `mixed/normal/water/windows` | 4.1 / 4.0 | 81.8 / 82.2 | 96.9 / 97.2 | 92.5 / 92.5 |

The pilot is mostly a point or two low. Likely causes, not separated: replayed payloads have today's gaps, which recovery would close; a copy
that no word matches is counted as a lost reading of its own; and a shorter log teaches fewer habits.

## Damage that grows with the frame

I had called the miss in `collision` a bias that masks of one length cannot show. But one mask does show whether its cause was a single event or one that lasted.
If it has several bursts of at least two nibbles on average, the blocks that are added now repeat a stretch of it, and are no longer clean.

To try this without a cluster, a storm's `plain` masks were cut to what a gateway reports, fitted to `strong`, and scored: 16,000 random readings, seed 1.

| model | truth | clean blocks | from 4 bursts | from 3 (chosen) |
|---|---|---|---|---|
| `collision` | 61.5 | 65.6 | 64.4 | 62.2 |
| `pulses` | 83.5 | 86.0 | 85.4 | 82.9 |
| `fading` | 76.0 | 76.4 | 75.7 | 74.4 |
| `long-bursts` | 70.6 | 72.4 | 72.4 | 72.3 |
| `bytes` | 89.6 | 90.5 | 90.5 | 90.4 |
| `scattered` | 92.2 | 90.2 | 90.2 | 90.1 |
| `neighbour-bins` | 90.3 | 89.2 | 89.2 | 89.2 |

It costs `fading` 2 points, on the safe side. On a cluster, the run that had missed by 3.8 now gives 62.9 against 61.6. These are on seed 21, which nothing was tuned on:

| fleet | lost | `lean` | `spread` | `strong` |
|---|---|---|---|---|
| `collision/storm/random` | 32.1 / 32.3 | 48.0 / 47.6 | 48.0 / 47.6 | 61.9 / 61.6 |
| `fading/storm/random` | 32.9 / 32.8 | 53.1 / 53.4 | 53.1 / 53.4 | 74.6 / 76.0 |
| `pulses/storm/random` | 32.1 / 32.1 | 70.9 / 70.9 | 70.9 / 70.9 | 83.5 / 84.6 |
| `neighbour-bins/storm/random` | 32.1 / 32.1 | 80.3 / 81.1 | 80.3 / 81.1 | 88.4 / 89.6 |
| `scattered/storm/random` | 32.0 / 32.2 | 80.8 / 81.7 | 80.8 / 81.7 | 89.1 / 91.4 |
| `bytes/storm/water` | 32.2 / 32.1 | 93.5 / 94.0 | 97.9 / 98.7 | 98.2 / 98.3 |
| `symbols/storm/random` | 32.2 / 32.2 | 78.1 / 79.4 | 78.1 / 79.4 | 96.3 / 97.4 |
| `agreeing/storm/random` | 32.3 / 32.2 | 49.9 / 52.0 | 49.9 / 52.0 | 95.1 / 95.0 |
| `lost-tail/storm/water+gas` | 32.7 / 32.4 | 43.0 / 43.4 | 90.8 / 90.3 | 86.1 / 85.3 |
| `symbols-aligned/storm/gas+random` | 32.3 / 32.1 | 86.2 / 87.7 | 88.2 / 89.5 | 97.3 / 98.2 |
| `mixed/storm/water+random/retries` | 32.0 / 32.0 | 77.9 / 78.9 | 83.3 / 84.4 | 92.7 / 93.2 |
| `long-bursts/storm/water/noise` | 32.4 / 32.1 | 81.8 / 83.2 | 87.5 / 89.9 | 90.7 / 91.2 |
| `collision/normal/water` | 4.0 / 3.9 | 87.1 / 87.8 | 96.3 / 95.5 | 85.0 / 87.2 |

## Damage that follows the signal

Every fleet above damaged all copies alike. On one whose bursts grow as the SNR falls (5,000 meters, 59,306 reports), the pilot said 93.6% for `spread`, within a point either way, and the truth was 78.4%.
A reading is lost when all its copies are weak, so those that lend damage are the stronger ones. The report had named this as a bias, which helped nobody who had to buy firmware.

| step, each added to the last | lost, of 3,491 | `lean`, truly 87.1 | `spread`, truly 78.4 |
|---|---|---|---|
| Borrow whatever the signal | 3,559 | 93.5 | 93.6 |
| Borrow from a copy within 0.25 dB; lengthen the burst by the fitted slope where there is none; weight by the chance of a legible address at that signal | 3,656 | 83.2 | 74.5 |
| Match heavily damaged copies by one shared word, if they were on the air together | 3,326 | 85.6 | 78.3 |

The second step overshot because a half-destroyed copy no longer resembled its siblings, and was counted as a lost reading of its own.
Borrowing by signal is used only if the slope is three standard errors from zero. Otherwise it would needlessly give up taking all copies from one transmission, which is what keeps a common interferer.

On `weak-fades`, where wrong symbols have LoRa's shape, `lean` came out at 92.4 against 96.3. Borrowing within the spreading factor, and adding bytes only beyond 1 dB, gave 93.5.
The rest is the two or three points by which the pilot is low on other fleets too. An interval for chance alone cannot cover that, however large the sample, so the range now reaches 3 points higher and 1.5 lower.

I thought that was all, until seed 33 of `weak-bursts/storm/gas` gave 56.4 (53.8-60.4) for a true 49.1. There an eighth of the lost readings have no legible address in any copy, and no weight can stand for a kind of reading that is never seen.
They are among the weak copies that were given to no meter, but so is noise. So they are not put into the estimate, and only lower the range's bottom. With 20% of noise at the fleet's own length, that costs 15 points of width.

Cells are pilot / truth, with the range for `lean`. Seed 33 was run before that last change, and seed 44 after it.

| fleet | seed | lost | `lean` | `spread` | `strong` | `full` |
|---|---|---|---|---|---|---|
| `bytes/storm/water` | 33 | 31.4 / 32.2 | 91.6 / 93.8 (89.5-95.1) | 96.3 / 98.5 | 96.6 / 98.4 | 96.9 / 98.9 |
| `symbols/storm/random` | 33 | 31.4 / 32.3 | 77.4 / 80.0 (75.1-81.3) | 77.4 / 80.0 | 94.7 / 97.1 | 80.4 / 83.3 |
| `agreeing/storm/random` | 33 | 31.8 / 32.2 | 52.0 / 51.8 (49.4-56.0) | 52.0 / 51.8 | 94.6 / 95.1 | 59.0 / 59.0 |
| `collision/storm/random` | 33 | 31.0 / 32.5 | 48.2 / 49.1 (45.6-52.3) | 48.2 / 49.1 | 61.5 / 61.0 | 49.0 / 50.1 |
| `weak-bursts/normal/water/weak` | 33 | 22.3 / 23.5 | 85.3 / 86.2 (82.9-89.5) | 78.0 / 77.9 | 89.5 / 92.3 | 87.7 / 88.4 |
| `weak-fades/normal/water/weak` | 33 | 22.5 / 23.4 | 94.4 / 96.4 (92.1-98.5) | 97.1 / 98.4 | 96.7 / 97.9 | 97.5 / 99.2 |
| `weak-fades/normal/random/weak` | 33 | 22.5 / 23.4 | 77.0 / 79.4 (74.3-81.8) | 77.0 / 79.4 | 90.7 / 90.0 | 78.5 / 80.9 |
| `weak-bursts/normal/water/weak` | 44 | 22.1 / 23.1 | 85.3 / 85.8 (82.9-89.6) | 76.8 / 76.8 | 90.0 / 92.2 | 87.1 / 88.5 |
| `weak-bursts/normal/water/weak/noise` | 44 | 22.3 / 23.2 | 84.7 / 85.2 (68.2-89.1) | 76.9 / 77.7 | 89.0 / 91.6 | 87.1 / 88.4 |
| `weak-fades/storm/gas` | 44 | 46.7 / 48.4 | 89.6 / 93.7 (86.2-94.7) | 92.9 / 97.0 | 94.1 / 96.0 | 94.9 / 98.5 |
| `weak-bursts/storm/gas` | 44 | 42.6 / 48.3 | 55.1 / 48.9 (40.8-59.2) | 52.4 / 46.8 | 66.4 / 62.7 | 69.3 / 62.8 |

In those runs the lost share was 1 to 5% of itself too low, and I blamed unseen readings. The cause was the looser matching: a simulated meter sends every second or so,
and a copy with a damaged counter was taken for one of its neighbour, which then lent a whole wrong frame as damage. On a slow machine that put `lean` 5 points low.

| a copy with only its address in common is matched | lost, `bytes` storm (32.6) | lost, `weak-bursts/storm/gas` (48.5) | its `lean` (48.7) |
|---|---|---|---|
| Never | 32.6 | 57.1, since each fragment counts as a reading | 34.9 (32.4-38.9) |
| Only if it is over 4 dB below the threshold (chosen) | 32.6 | 44.0 | 56.3 (42.5-60.4) |

With that, on seed 55, `weak-bursts/normal/water/weak` gave 86.5 / 85.8 for `lean` and 78.7 / 77.9 for `spread`, and `weak-fades` 95.5 / 96.3 and 97.9 / 98.3. In the storm `full` was 8.4 points high, within its range.
The first fleet of this section gave 86.8 (82.3-92.0) and 80.5 (75.9-86.0).

## Speed

That sample took 13.8 and 14.2 s on quiet cores. The profile showed 45% in fitting history's models about ten times while the earlier readings went in, and otherwise nothing over 20%.
Replaying the profiles at once and fitting once gave 5.8 and 5.9 s, with 11.3 CPU-seconds in place of 14.2. Fitting once moved `sim score` from 87.1 to 86.8, so only the pilot does it.
Leaving out readings with no damaged copy would save more, and was not tried: the risk budget is earned by them.

## Not checked

Real damage, and so survivorship. Retries saved, beyond a unit test, since simulated meters do not listen for acknowledgements. A cluster
of 27M meters, where a damaged address usually hits another meter's: only the sampling was run at that size, on a made-up feed.

## Large fleets

A pilot reads about `--reports` reports (20 million) and as many readings. Beyond 3 million it takes up to 24 windows of time,
evenly spaced by traffic. It keeps 400,000 readings and the payloads of 20,000 meters, and replays about 20,000 lost readings.
Sampling a made-up week of 27M meters' reports took 3.5 minutes and 1.7 GB, without the network
(`go test -bench Largest ./internal/ops/pilot`, on a busy machine).
