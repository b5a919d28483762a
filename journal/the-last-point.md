# The last point of version 3

## The problem

[Version 3](frame-version-3.md) recovered 87.9% of `day`'s lost water readings, where the goal was 89, and 96.8% of `storm`'s, where it was 97. Five times the candidates had gained 0.2, and we did not know what the other misses were.

Unless they say otherwise, figures are from the real shards and search on the fitting half, with seed 7101 and whole logs. Each pair met the same 5,106 lost readings, so a difference is good to about 0.1.
We looked at the quoting half several times along the way. It told us to go on, and no setting was chosen by it.

## What the misses are

For each miss we gave the decoder its true sender and counter, listed 4,096 readings, and weighed all slots of the true frame as [a conformant tag is weighed](conformant-profile.md#the-proof). A miss is *within reach* if that would prove it at 1,024 trials, which is more than the income pays for.
`experiments/conformant/misses.patch` does that. These are points of the quoting half, after the changes below:

| | `full`, `day` | `full`, `storm` | `conformant`, `day` |
|---|---|---|---|
| Recovered | 88.4 | 96.9 | 85.2 |
| Within reach, but every copy's address is damaged | 0.7 | 0.3 | 0.7 |
| Within reach, but the search or its stakes fall short | 1.1 | 0.6 | 1.0 |
| Enough proof for a certain reading, but too little for this one's surprise | 1.8 | 0.5 | 2.0 |
| Under 42 bits of proof | 8.0 | 1.8 | 11.1 |
| **The bound** | **90.2** | **97.8** | **86.9** |

So the aims of 92, 98 and 90 are above the bounds of these layouts. The cap decides that: each doubling of the trials buys one bit, and about a fifth of a point.
The bound for `full` is too kind, since it counts the parity bits as proof. They follow from the tag, so a station can make them fit, and we found no way to pay for them but by listing the frames that satisfy them.

## What each change gains

| change | gain by itself | kept? |
|---|---|---|
| A weak interferer is 10 bursts of 4 symbols, and not 8 of 2 | 0.1 to 0.2 | Yes |
| Two more unknowns in a solve, and trails with six more | 0.2 | Yes, for a lone copy of version 3 on a calm node |
| Twice the work, and six times | 0.1 and 0.5, the latter in twice the time | Half as much again |
| The leader weighs the tag of 256 listed readings | 0.25 | Yes |
| Its stakes are a quarter of the purse, and not a sixteenth | 0.1. `conformant` loses 0.1 | Yes |
| The leaders compare a copy with the meters that are one wrong symbol away | 0.27, 0.13 in `storm`, and 0.2 for `conformant` | Yes |
| The same for a faint copy before its siblings have come | No more than after them, in a quarter more time | No |
| Weighing the 52 likeliest independent slots, in place of the tag | About 0.1, by the count above | Not built |
| A weaker likeness at the next counter, or three times the candidates | Under 0.1 each | No |
| Floors under the learnt shares of damage | None | No |
| Three or five earlier readings in the log, in place of two | 0.1 | It is no change of the product |

Weighing the tag is the same as trying every frame whose tag is near the one that was heard, for one CMAC. Which tags would pass is fixed before the true one is computed, and they are at most as many as the stake.
We had expected 0.7 from it. The count took the models at the log's end, and stakes that a short log does not reach.

[The neighbours](damaged-addresses.md) had been dropped as three times too dear. Each was then a referral of its own, and a search. Now a shard gets one list, and compares the copy with each meter's last reading.
At first they were asked only if the near look-up had found nobody, but in a small fleet that often finds a stranger.

## The layout stays

With the stronger decoder we tried over 30 other layouts. These are whole logs, before the neighbours:

| layout | `day` | `bytes` | `storm` |
|---|---|---|---|
| **36:4, 20:1.25** | 90.9 | 97.7 | 97.7 |
| 28:4, 20:2 | 90.9 | 97.8 | 97.7 |
| 24:4, 20:2 | 90.3 | 98.1 | 97.7 |
| 32:4, 16:1 | 90.0 | 98.2 | 97.6 |
| 24:4, 24:1.5 | 90.1 | 98.3 | 97.6 |

Half a point on `bytes` costs about 0.7 on `day`. So a layout that stays within half a point of version 2's 98.5 misses the goal of 89, and we kept the goal. Version 3 recovers 97.6 under `bytes`, and loses nothing under `symbols`.
32:4, 20:2 gained 0.2 with one seed and nothing with another, and lost 0.2 on `bytes`.

## The result

| the quoting half, seeds 7101 to 7104 | recovered, % | mean | goal |
|---|---|---|---|
| Version 3 on `day`, before | 87.9, 88.4, 88.5, 88.7 | 88.4 | |
| Version 3 on `day` | 88.4, 89.2, 89.2, 89.5 | 89.1 | 89 |
| Version 3 in `storm` | 96.9, 97.1, 97.1, 96.7 | 96.97 | 97 |
| `conformant` on `day` | 85.2, 86.4, 86.6, 86.6 | 86.2 | 85 |

So `day`'s goal is met in the mean and not with every seed, and `storm`'s is missed by less than the seeds' scatter.
With seed 7101 the search takes 146 µs for each lost reading on `day` and 76 in `storm`, where release 0.7 takes 206 and 85 with version 2. Under `bytes` it takes 99, and 0.7 takes 64. Each is one run on a shared machine, and is good to about a fifth.

Random payloads stay at 42.9, where the goal was 41. That is with two earlier readings, as `--payloads random` gives. If a meter's counter is known only to within 16, they reach 38.3.

Unmodified meters with the received CRC stay at 43.3, where the goal was 47. [The risk budget is their bound](decoding-collisions.md#unmodified-meters): the goal needs about four times its income, and nothing here adds to that.

Three nodes, of which one was killed, took 14,000 readings of each profile with `day`'s damage on 60% of the copies, noise, FOpts, ADRACKReq and retransmissions. Both audits were clean.
The first such run stopped a node: a frame with FOpts can be too long for a listing, and no score had had FOpts in version 3. A test now has them.
