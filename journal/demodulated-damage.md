# Damage from an independent demodulator

## The problem

Every figure for recovery came from damage models that this project wrote, and they gave `full` 86 to 100%. To find out what those models miss, frames were put through a LoRa receiver that others wrote.
On a normal day's mix, release 0.7 then recovered 80% of the water readings with no clean copy, and 44% for unmodified meters with the received CRC. Collisions are the cause. That damage is now the standard.

## How the damage was made

Frames were encoded and received by the unmodified blocks of [gr-lora_sdr](https://github.com/tapparelj/gr-lora_sdr) (commit 7a050b89, GPL-3.0), on GNU Radio 3.10.5.
It is the work of J. Tapparel, O. Afisiadis, P. Mayoraz, A. Balatsoukas-Stimming and A. Burg at EPFL ("An Open-Source LoRa Physical Layer Prototype on GNU Radio", SPAWC 2020).
It did its own detection, synchronisation and hard decisions, behind our channel filter. It began to listen just before each frame, as a gateway's free demodulator would. None of its code is here.

**The channels are still ours, and no radio was used.** Our chirps match that project's modulator to 0.0002 of their amplitude. With noise alone, 76 to 93% of frames arrived clean at Semtech's SNR limits.

Frames have `full`'s 55 or 56 bytes, at SF7 to SF10 in equal shares, 125 kHz and coding rate 4/5. Crystals are up to 10 ppm off. Four stations hear each transmission, each with its own noise, fading and power of the same interferer.

| channel | what the frame meets (± is a standard deviation) |
|---|---|
| `collision` | One frame of the same SF, at any overlap, and 0 ± 8.5 dB stronger. Its delay differs by ± 6 µs between stations. |
| `other-sf` | One frame of another SF from 7 to 12, which is 1 ± 8.5 dB stronger than the noise that the SF tolerates. |
| `fsk` | One to three FSK bursts of 2 to 25 ms, at 4.8 to 100 kbit/s, 8 ± 8.5 dB stronger than that. |
| `slow-fading`, `fast-fading` | Rician fading with K from 0 to 4. Doppler is 0.2 to 2 Hz at 0 to 10 dB above the SNR limit, or 10 to 40 Hz at 2 to 15 dB. |
| `noise` | A steady signal within 2.5 dB of the limit. |
| `drift` | A crystal up to 20 ppm off, whose carrier moves by 0 ± 250 Hz over 0.2 to 3 s. Nearly all of its damage is at SF9 and SF10. |
| `lightning` | About 3.5 strokes 60 ms apart. Each is a train of impulses for about 1.5 ms, 35 ± 10 dB above the noise. |
| `town` | All at once: 0.5 erlang of LoRa at SF7 to SF10, one FSK burst a second, slow fading, and a margin of 10 ± 7 dB. |

## What the damage looks like

Pairs are the median and the 90th percentile of the damaged copies. A lost reception gave no valid header.

| channel | clean / damaged / lost, % | bad bits | bad bytes | span, bytes | wrong symbols | of those, one bit, % | reaches the last 3 bytes, % |
|---|---|---|---|---|---|---|---|
| `collision` | 52 / 20 / 28 | 59 / 175 | **20 / 48** | 25 / 50 | 14 / 42 | 4 | **73** |
| `other-sf` | 59 / 15 / 26 | 25 / 96 | 13 / 36 | 19 / 46 | 6 / 23 | 6 | 46 |
| `fsk` | 48 / 42 / 11 | 11 / 31 | 5 / 12 | 5 / 20 | 3 / 8 | 9 | 14 |
| `slow-fading` | 74 / 9 / 17 | 19 / 87 | 11 / 33 | 17 / 45 | 4 / 20 | 3 | 44 |
| `noise` | 67 / 13 / 20 | 6 / 15 | 4 / 11 | 5 / 42 | 1 / 4 | 11 | 14 |
| `fast-fading` | 51 / 34 / 15 | 9 / 29 | 5 / 14 | 6 / 41 | 2 / 7 | 14 | 15 |
| `drift` | 83 / 16 / 1 | 26 / 47 | 18 / 31 | 36 / 53 | 26 / 43 | 94 | 91 |
| `lightning` | 20 / 61 / 19 | 9 / 25 | 5 / 13 | 6 / 36 | 2 / 6 | 16 | 15 |
| `town` | 73 / 10 / 17 | 19 / 127 | 9 / 39 | 14 / 48 | 4 / 28 | 4 | 45 |
| Reweave's `bytes` | | 20 / 50 | 6 / 14 | 6 / 35 | 8 / 16 | 26 | 16 |
| Reweave's `symbols` | | 12 / 34 | 5 / 12 | 6 / 20 | 3 / 8 | 3 | 13 |
| Reweave's `collision` | | 18 / 45 | 12 / 26 | 21 / 45 | 4 / 11 | 3 | 27 |

An interferer that covers a frame's start takes its header, and leaves no copy. So the long damage that stations do see lies at the frame's end.
A collision seldom damages the stronger frame, but an interferer that is over 6 dB stronger spoils 94% of the symbols that it overlaps.

Many failures leave nothing to repair. In `town`, little over a third of the failed receptions gave a damaged copy. `sim score` leaves a reading that no station heard out of its share and its airtime.

**One interferer spoils the same symbols at every station,** so "mostly non-overlapping damage", which the project began by assuming, holds only for noise and fading.

| channel | another copy is damaged too, % | wrong symbols that two copies share, % | of those, with the same value, % | perfect splicing of 2 / 3 / 4 damaged copies, % | the same with separate interferers |
|---|---|---|---|---|---|
| `collision` | 63 | 66 | 34 | 1 / 1 / 1 | 16 / 32 / 52 |
| `other-sf` | 52 | 39 | 13 | 5 / 7 / 9 | 39 / 63 / 84 |
| `fsk` | 70 | 65 | 67 | 0 / 1 / 2 | 75 / 95 / 99 |
| `lightning` | 92 | 82 | 79 | 0 / 0 / 1 | 70 / 95 / 99 |
| `town` | 45 | 58 | 33 | 5 / 6 / 7 | 42 / 68 / 89 |

## The mixes

In `town`, 12% of the copies were damaged. Removing causes in turn blamed 34% of those on collisions, 25% on FSK, 20% on other SFs and 19% on noise and fading.
Real fleets crowd onto fewer SFs, and the rate of FSK is a guess. So `day` has 45% `collision`, 15% each of `other-sf` and `fsk`, 10% `slow-fading`, 8% `noise`, 5% `fast-fading`, and 1% each of `drift` and `lightning`.
`storm` is four fifths `lightning`, since that is the rise from 12% to 60%.

A gateway's chip may detect more frames, track drift and use soft decisions. Which copies are damaged is still drawn independently. SF11, SF12 and receiver overload were not recorded.

## The file

`internal/lab/sim/damage/masks.jsonl.gz` has 45,652 masks, on one JSON line for each transmission that gave any. They are our own data.

| key | meaning |
|---|---|
| `channel`, `sf` | The channel and the spreading factor. |
| `heard` | For each of four stations, `clean`, `lost`, or the XOR mask in hex. A mask has 55 bytes at SF9, and otherwise 56. |
| `snr`, `sir` | For each station, the true mean ratios of the signal to the noise and, if given, to the strongest interferer, in dB. |
| `id` | The frame that was sent is the output of SplitMix64 from this seed, with each word in little-endian order. |

## In the simulator

- **Two halves.** A hash of its `id` puts each transmission in the half for fitting (`day/fit`) or for quoting (`day`). The halves differ more than we expected: release 0.7 recovers 80.7% of one and 78.5% of the other, on 5,106 lost readings. We kept the first hash that we tried, since choosing another would be tuning.
- **The first measurement is repeated.** A script that lays all of the masks over a log gave 80.2% again, which lies between the halves. For `storm` it had 94.6, and the quoting half has 94.7. Random payloads had 39.4 and have 41.9, and unmodified meters had 44 and have 42.8.
- **A meter keeps its spreading factor,** as retransmissions need. The script drew it with the mask, which gives `drift` more of the slow rates that it spoils.
- **Other lengths.** A shorter frame gets the start of a mask, and is drawn again if that is clean. In a longer one, damage that lasts is stretched by whole blocks, and brief damage is moved. That is a judgement: only 55 and 56 bytes were recorded.

## A pilot's share of collisions

No one mask shows its cause: a frame of another spreading factor, or a slow fade, can look just like a collision. So the pilot classes each known mask by its number of wrong symbols, their density, whether they reach the end, and whether most have one bit.
It then finds the mix of the eight channels that makes those classes likeliest. The channels' classes come from the fitting half, at the sample's lengths and spreading factors. These are 4,000 masks of the other half:

| damage | collisions, % | the estimate |
|---|---|---|
| `day` | 45 | 44.1 |
| `storm` | 9 | 9.9 |
| `town`, which was not fitted, and whose causes were found by removing each | 34 | 32.9 |
| `collision` | 100 | 95.3 |
| `other-sf` | 0 | 5.4 |
| `drift`, `fsk`, `slow-fading` | 0 | 1.3, 0, 0 |

Through a real cluster, with 29,485 known masks of `day`, it said 48.0%. We had expected too little, since the worst collisions cannot be matched with their readings. The range allows 6 points either way.

That run showed another error. The pilot said that `full` would recover 85.3%, with a range from 82.7, and the truth was 80.0. `spread` and `strong` were 4.2 and 4.1 too high, `lean` 0.6, and `plain` 0.2 and 0.6.
We take the unmatched copies for the cause, and have not confirmed it. The low end of a tagged profile's range now falls by 0.12 times the share of collisions.
