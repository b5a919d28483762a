# Cheaper searches of plain frames and of random payloads

## Problem

The work on a report's cost had gone into water readings in `full` frames. In a storm of 30,000 reports a second, `plain` frames with the received CRC took 0.81 of release 0.7's CPU, and random payloads 0.80. That is one run each, on a busy machine.
The leader and the search took 48% and 44% of it, against 27% for water readings. The trellis alone took 32%, and the blind solver 23%.

## A glance at a plain frame

A received CRC passes one wrong frame in 65,536. So a frame that fits it is all but certain if the copies alone make it about as likely as all others together. That needs neither a fine graph nor the weight of the MICs that are far.
The search now first builds a graph with a beam of 2⁻⁷ in place of 2⁻¹⁴ or 2⁻²¹, and stops if that leaves a doubt of under 2.2 × 10⁻⁵. It does for 64% of lone copies and 95% of groups under `bytes`.

    go run ./experiments/chances -crc -lost 30000 -workers 1 -damage bytes -payloads water-log-1h.jsonl -seed 26

I chose the beam on seed 1, where 2⁻⁶ to 2⁻¹⁰ all recovered the same. Each row below has a seed of its own, and each cell is before and after. Recovery is for a storm.

| damage | µs a search | recovered at the price 4, % | at 256 | at 4,096 | at 65,536 |
|---|---|---|---|---|---|
| `bytes` | 158, 112 | 88.4, 88.5 | 85.9, 85.9 | 83.1, 83.2 | 78.9, 79.5 |
| `symbols` | 165, 116 | 91.9, 91.9 | 90.1, 90.1 | 87.9, 87.9 | 83.8, 83.8 |
| `storm` | 219, 167 | 81.8, 81.8 | 79.2, 79.2 | 74.9, 75.0 | 68.9, 69.3 |
| `day` | 288, 253 | 55.6, 55.6 | 52.2, 52.3 | 47.8, 48.0 | 42.6, 44.3 |
| `bytes`, with a leak | 212, 192 | 64.1, 64.2 | 60.8, 60.8 | 46.7, 46.9 | 38.9, 40.2 |
| `bytes`, random payloads | 338, 303 | 38.7, 38.7 | 37.3, 37.3 | 36.5, 36.6 | 35.1, 35.9 |

The gain at the highest prices suggests that the glance is a little bolder. Of the candidates with a risk under 10⁻⁴, two failed in these runs both before and after, where 0.45 were expected. The budget counts real failures, so the cap does not depend on that.

Two further ideas failed.

- **Giving up when the glance shows no likely frame.** A coarse beam drops the many light paths of a hopeless burst, so what is left looks likely. Those that it did show were an eighth of the remaining time under `day`, and none in three other cases.
- **Leaving out a walk that will probably run out of steps.** It saved about 7%, and lost 0.4 points of readings with a leak.

## A price on plain searches

At 27 million meters on stock gateways the budget tries hardly any lone copy, and yet each was searched. Plain searches now have [accounts](priced-searches.md), by whether they have a CRC, a prediction and a sibling, and whether they are early. A class stops when under one search in 2,000 succeeds.
On 26,000 lost readings of such a fleet, `sim score` recovered the same 1,046 in 176 µs each, against 204. I had expected twice that gain, and have not traced the rest. Shorter logs show none, since an account opens with 2,400 searches.

With both changes, the eight cases of unmodified meters in [the manual](../docs/recovery.md) recovered the same readings in six, eight more of 6,700 in one, and three fewer of 3,100 in one. A longer log of that last case gained 41 of 7,000.

## One elimination for both searches

The blind search for two runs or three symbols had an elimination of its own, with a branch at each step. It now uses the decoder's vector code, as package `gauss`. That step fell from 2.4% of a score's samples to 0.9%, which is a seventh of the blind solver. Two logs gave the same readings and the same failed trials.

Listing one burst's solutions also filtered and sorted its steps for each start. An index by their ends took that search from 5.7% of the samples to 4.9%, with the same candidates.

## Results

These are µs a report for whole nodes in a storm, with 600,000 meters and 30,000 reports a second. Three nodes and the player shared four cores of a busy machine, and each pair ran in turn. The newer program has other changes of the same day, but not the index of steps.

| | release 0.7 | now | ratio of the medians | recovered, % |
|---|---|---|---|---|
| `plain` water readings, with the CRC | 92.9, 81.2, 86.5 | 55.2, 59.4, 59.0 | 0.68 | 84.98 to 84.99, and 84.96 to 85.06 |
| `full`, with random payloads | 62.0, 70.4, 74.8 | 52.2, 59.7, 49.6 | 0.74 | 73.43 to 73.57, and 73.42 to 73.66 |

The worst pairs are 0.73 and 0.85. **Both still gain less than water readings in `full` do.**

## What stands in the way

Under `bytes`, about half of the trellis's time is now the fifth of the frames that the glance leaves, of which a third reach a chance of 99%. Nothing cheap tells those from the rest.
With random payloads, a lone copy's Full search takes 250 µs and succeeds one time in ten, which is 2.4 points of recovery. Its 20 to 70 candidates take another 7% of the node at the leaders.
