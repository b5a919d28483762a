# Making the rivals fair

**Problem.** The comparison in `docs/recovery.md` is against our own implementations, and it is easy
to win against a weak one. Only the abstracts of OPR (Balanuta et al., MobiSys 2020), ECCR (arXiv
2109.05193) and ECRLoRa were available to read, with OPR's project page, so the rivals follow the
ideas and not the papers' details. Wherever there was a choice, the rival got the better side of it.

| choice | what was done |
|---|---|
| Which frames | The same logs and frames as Reweave. On `lean` the rivals filter by 28 check bits, where a LoRaWAN frame has a CRC of 16 that stock gateways do not forward |
| When to search | Once, with all copies in. Reweave pays for a search on every arrival |
| Voting by bit or by byte | Both are tried |
| How long OPR may search | The paper allows seconds, which is about 2^30 settings. Reweave's own 2 ms would allow about 2^20. It gets 2^30, by meeting in the middle, which takes 1 to 2 ms on average and 12 to 19 at worst |
| ECCR with no unmarked copy of a chunk | It falls back on the vote |
| OPR's signal samples | Not available: the logs have none, and inventing them would decide the result. This is the one handicap, and the docs state it |

**A check on the splicer.** Before Reweave had a solver it only spliced, with code written apart from
the rival's. On the same logs (one seed, 2,000 readings with no clean copy, normal / storm):

| | `lean`, `bytes` | `strong`, `bytes` |
|---|---|---|
| Reweave, splicing only | 5.1 / 28.4 | 7.1 / 33.5 |
| the ECCR rival | 5.2 / 29.1 | 7.1 / 33.6 |
| ideal splicing | 7.8 / 36.4 | 8.2 / 36.8 |

The rival was slightly ahead, so it is no straw man. The bound shows that no better splicer would
change the picture.

**What stood out.** The bit search loses to splicing on `bytes` (22.6 against 29.1 in a `lean` storm)
and beats it on `symbols` (32.1 against 29.0). A wrong symbol spreads few bits over many bytes, which
suits a search over bits and spoils whole chunks.

## Timing on a busy machine

A wall-clock maximum over 100,000 searches mostly measures the scheduler. The scorer times any new
maximum again, up to three times, and keeps the least. The solver counts work and not time, so the
repeats do the same work, though with warm caches. With 79 runnable threads on 32 cores, single runs
still showed 2.5 and 3.5 ms, where five repeats of each scenario and seed gave 0.7 to 1.6 ms.

## Full results

From `go run ./experiments/rivals --seed 5001 --lost 10000 --tables rivals,models,scenarios,energy` at commit 1240685, in about 20 core-minutes:
random payloads, the mean of three logs, normal / storm. Times vary by half between runs.

| logs | method | recovered, % | worst seed | airtime per reading | mean µs | longest µs | failed tag trials per reading |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `lean`, `bytes` | dropping (today) | 0.0 / 0.0 | 0.0 / 0.0 | 1.000 / 1.000 | 0 / 1 | 18 / 5 | 0.04 / 0.03 |
|  | majority vote | 0.3 / 10.4 | 0.3 / 10.2 | 1.000 / 0.953 | 1 / 5 | 62 / 136 | 0.04 / 0.03 |
|  | bit search, as OPR | 3.9 / 23.8 | 3.7 / 23.3 | 0.998 / 0.898 | 351 / 1020 | 49815 / 14145 | 0.04 / 0.04 |
|  | chunk splicing, as ECCR | 4.9 / 28.2 | 4.9 / 27.5 | 0.998 / 0.881 | 1 / 4 | 27 / 80 | 0.04 / 0.03 |
|  | ideal splicing | 7.1 / 36.5 | 6.9 / 35.7 | 0.997 / 0.851 |  |  |  |
|  | Reweave | 46.8 / 64.2 | 45.6 / 63.8 | 0.981 / 0.765 | 44 / 31 | 520 / 662 | 1.49 / 2.48 |
| `lean`, `symbols` | dropping (today) | 0.0 / 0.0 | 0.0 / 0.0 | 1.000 / 1.000 | 0 / 1 | 8 / 20 | 0.04 / 0.03 |
|  | majority vote | 0.4 / 12.6 | 0.3 / 12.5 | 1.000 / 0.943 | 1 / 5 | 65 / 183 | 0.04 / 0.03 |
|  | bit search, as OPR | 6.1 / 32.2 | 5.8 / 31.6 | 0.997 / 0.866 | 147 / 655 | 12327 / 17548 | 0.04 / 0.04 |
|  | chunk splicing, as ECCR | 5.1 / 29.4 | 5.0 / 29.0 | 0.998 / 0.876 | 1 / 5 | 44 / 73 | 0.04 / 0.03 |
|  | ideal splicing | 7.3 / 37.1 | 7.2 / 36.6 | 0.997 / 0.848 |  |  |  |
|  | Reweave | 66.7 / 77.9 | 66.4 / 77.4 | 0.973 / 0.727 | 27 / 25 | 336 / 856 | 0.80 / 1.65 |
| `strong`, `bytes` | dropping (today) | 0.0 / 0.0 | 0.0 / 0.0 | 1.000 / 1.000 | 0 / 1 | 15 / 6 | 0.04 / 0.03 |
|  | majority vote | 0.4 / 10.8 | 0.3 / 10.6 | 1.130 / 1.074 | 1 / 5 | 52 / 156 | 0.04 / 0.03 |
|  | bit search, as OPR | 4.1 / 24.1 | 3.9 / 23.6 | 1.128 / 1.013 | 251 / 1151 | 16970 / 22272 | 0.04 / 0.03 |
|  | chunk splicing, as ECCR | 6.3 / 33.1 | 6.1 / 32.4 | 1.127 / 0.976 | 1 / 5 | 49 / 84 | 0.04 / 0.03 |
|  | ideal splicing | 7.4 / 37.2 | 7.2 / 36.4 | 1.126 / 0.959 |  |  |  |
|  | Reweave | 83.1 / 89.2 | 82.8 / 88.9 | 1.092 / 0.792 | 33 / 26 | 357 / 362 | 0.06 / 0.15 |
| `strong`, `symbols` | dropping (today) | 0.0 / 0.0 | 0.0 / 0.0 | 1.000 / 1.000 | 0 / 0 | 10 / 4 | 0.04 / 0.03 |
|  | majority vote | 0.5 / 13.1 | 0.3 / 12.8 | 1.129 / 1.063 | 1 / 5 | 54 / 94 | 0.04 / 0.03 |
|  | bit search, as OPR | 6.1 / 32.7 | 5.8 / 32.2 | 1.127 / 0.976 | 154 / 520 | 10562 / 11369 | 0.04 / 0.03 |
|  | chunk splicing, as ECCR | 6.4 / 34.2 | 6.3 / 33.6 | 1.127 / 0.970 | 1 / 4 | 39 / 58 | 0.04 / 0.03 |
|  | ideal splicing | 7.5 / 38.1 | 7.4 / 37.6 | 1.126 / 0.955 |  |  |  |
|  | Reweave | 95.3 / 96.9 | 95.2 / 96.6 | 1.087 / 0.771 | 19 / 13 | 379 / 318 | 0.05 / 0.08 |

Even dropping has some failed trials: clean copies from meters that share an address.

The rivals are this project's own implementations, not their authors' code, and live in
`experiments/rivals`. They get the same logs, frames, checksum and tag check as Reweave, and search
once, when all copies are in.

| rival | what it does here |
|---|---|
| majority vote | Votes bit by bit, and byte by byte. Ties go to the best signal |
| bit search, as OPR | Tries all settings of the 30 least certain bits that the copies disagree on. It meets in the middle, so it takes milliseconds where trying them in turn would take seconds. OPR (Balanuta et al., MobiSys 2020) also locates damage from signal strength sampled across the packet, which stock gateways do not report and the logs do not have |
| chunk splicing, as ECCR | Tries up to 8,192 combinations of the copies' unmarked chunks and their vote. ECCR (arXiv 2109.05193) has its own checks; here it has Reweave's marks |
| ideal splicing | Not a method but a bound: every byte is right in some copy, and an oracle picks it |

None of them can help a packet that one station heard, and on a normal day that is nine in ten of
those with no clean copy.

### On other kinds of damage, without history

simulator.md describes the models. `pulses`, `fading` and `mixed` were
kept out of all tuning, so they are the best guide to damage that the solver was not designed for.

| damage model | ideal splicing, % | `lean` recovers, % | `strong` recovers, % | `lean` mark recall, % | `strong` mark recall, % |
| --- | --- | --- | --- | --- | --- |
| `agreeing` | 0 / 0 | 42 / 49 | 93 / 94 | 51 | 88 |
| `bytes` | 7 / 37 | 47 / 64 | 83 / 89 | 51 | 88 |
| `collision` | 1 / 11 | 34 / 47 | 49 / 60 | 51 | 89 |
| `fading` | 5 / 28 | 33 / 52 | 64 / 76 | 53 | 89 |
| `long-bursts` | 5 / 30 | 21 / 43 | 55 / 70 | 50 | 88 |
| `lost-tail` | 0 / 0 | 27 / 32 | 74 / 82 | 50 | 88 |
| `mixed` | 7 / 34 | 54 / 69 | 86 / 90 | 56 | 91 |
| `neighbour-bins` | 7 / 35 | 71 / 81 | 84 / 90 | 69 | 96 |
| `pulses` | 6 / 34 | 54 / 70 | 75 / 84 | 52 | 91 |
| `scattered` | 8 / 38 | 71 / 82 | 86 / 92 | 70 | 97 |
| `symbols` | 7 / 37 | 67 / 78 | 95 / 97 | 52 | 89 |
| `symbols-aligned` | 8 / 39 | 66 / 77 | 95 / 97 | 51 | 89 |

Mark recall is the share of damaged chunks that a station marks. Precision is 100% on every model,
since an undamaged chunk always passes its check.

### On each scenario, without history

With the `bytes` model, 30,000 readings a second, and a quarter of all receptions noise. Risk is the
expected number of wrong deliveries, which the budget caps at 1e-15 a reading
(risk.md).

| scenario | profile | no clean copy, % | recovered, % | airtime per reading, worst seed | mean µs | mean µs on noise | longest µs | risk per reading |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `candidate-explosion` | `lean` | 10.4 | 16.5 | 0.982 | 50 | 11 | 324 | 3.5e-16 |
| `candidate-explosion` | `strong` | 10.4 | 93.7 | 1.020 | 32 | 12 | 296 | 1.3e-17 |
| `morning-peak` | `lean` | 4.0 | 46.2 | 0.982 | 33 | 9 | 259 | 3.6e-16 |
| `morning-peak` | `strong` | 4.0 | 82.9 | 1.092 | 30 | 5 | 330 | 1.4e-17 |
| `normal` | `lean` | 4.0 | 46.1 | 0.982 | 32 | 9 | 255 | 3.6e-16 |
| `normal` | `strong` | 4.0 | 82.9 | 1.092 | 36 | 6 | 376 | 1.4e-17 |
| `regional-storm` | `lean` | 7.1 | 54.9 | 0.961 | 30 | 10 | 329 | 3.6e-16 |
| `regional-storm` | `strong` | 7.1 | 85.8 | 1.062 | 32 | 8 | 542 | 1.6e-17 |
| `skewed-uplinks` | `lean` | 4.0 | 46.0 | 0.982 | 40 | 11 | 317 | 3.6e-16 |
| `skewed-uplinks` | `strong` | 4.0 | 82.8 | 1.092 | 37 | 6 | 409 | 1.4e-17 |
| `storm` | `lean` | 32.5 | 64.0 | 0.766 | 31 | 26 | 454 | 5.8e-16 |
| `storm` | `strong` | 32.5 | 89.2 | 0.792 | 27 | 16 | 440 | 3.4e-17 |

Each meter sends once in these logs, 1 to 16 counters after its last. Where meters seldom skip a counter,
`lean` recovers about 3 points more.

`lean` uses less airtime for each delivered reading than today on every scenario. `strong` does so
only inside a storm. `lean` has too few check bits to recover the exploding packets.

### Energy

| damage model | SF | recovered alone, % | energy at 4% loss | energy at 12% loss | energy at 30% loss | energy at 60% loss | `strong` is cheaper above |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bytes` | 7 | 39 / 80 | 0.98 / 1.08 | 0.95 / 1.00 | 0.86 / 0.83 | 0.63 / 0.50 | 23% loss |
| `bytes` | 9 | 39 / 80 | 0.98 / 1.08 | 0.95 / 1.00 | 0.86 / 0.83 | 0.63 / 0.50 | 23% loss |
| `bytes` | 12 | 39 / 80 | 0.98 / 1.09 | 0.95 / 1.02 | 0.86 / 0.84 | 0.63 / 0.51 | 26% loss |
| `symbols` | 7 | 60 / 94 | 0.98 / 1.07 | 0.92 / 0.99 | 0.80 / 0.79 | 0.53 / 0.46 | 29% loss |
| `symbols` | 9 | 60 / 94 | 0.98 / 1.07 | 0.92 / 0.99 | 0.80 / 0.79 | 0.53 / 0.46 | 29% loss |
| `symbols` | 12 | 60 / 94 | 0.98 / 1.09 | 0.92 / 1.00 | 0.80 / 0.81 | 0.53 / 0.47 | 33% loss |
