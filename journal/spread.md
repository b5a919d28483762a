# Where `spread` puts its bits

A meter's history predicts its reading, but not the 95 bits of tag and checks. `lean` sends those together, so a
burst or a lost tail there leaves more unknown bits than the code has equations, however good the prediction is.

## A new code, or the same one

| option | cost |
|---|---|
| Permute `lean`'s bits on the air, as the prototype did | Its chunks are no longer runs of bytes. Stations need the meter's profile to mark a frame, the solver needs second tables, and a damaged frame of 55 bytes has two readings |
| **Keep the code, and choose other bits to be the computed ones** | The encoder must solve 43 equations |

The second was chosen. A `spread` frame is a `lean` frame to everything that has no key, so the agent, the intake and the
solver did not change. On a running cluster in a storm, with random readings of 49 bytes, both profiles recovered the same
3,140 of 4,780 transmissions: the solver is linear, and sees only the damage.

The price is that a frame does not say which it is. The session does, and the leader's proof carries that word into the
log. Without it, an import that changed the profile between the tag check and the commit would have delivered a
scrambled reading.

## The slots

The first thought was even steps, one slot every (8n + 95) / 95 bits. But a LoRa symbol carries the same bit of up to 12
neighbouring nibbles, and where the step is near a multiple of 4, neighbouring slots all take the same bit. So slots
are spaced by nibbles, and take the four bits in turn. The most slots that one symbol of 10 nibbles hits:

| reading, bytes | even steps | bits in turn | fair share |
|---|---|---|---|
| 24 | 4 | 4 | 3.3 |
| 36 | 10 | 3 | 2.4 |
| 40 | 3 | 3 | 2.3 |
| 84 | 5 | 2 | 1.2 |

At the usual 40 bytes, even steps would have looked fine.

## Which slots are parity

I expected any 95 spread columns to have rank 43, as random ones would. They did not, at the first length tried. The prefix's top
three bits carry no fold, so each is the only bit in its equation, and must stay where it is. They became three fixed
slots, which cost a decoder nothing, since it knows them from the sender.

A decoder does not care which slots are tag and which parity: both are unknown to it. So the choice suits the encoder.

| option | trouble |
|---|---|
| Every other slot | A random square matrix is singular 7 times in 10, so most lengths would need an exception |
| A table of the inverse for each length | Firmware would need a generator, and a table for each format |
| **The last slots that are independent** | One elimination for each frame |

From the last bit backwards, a column of each CRC is one shift of its register. So the C encoder makes one pass, which
places the bits, adds up the syndrome and inverts the matrix in place, in 43 words. That costs 1 KB of flash and 600
bytes of stack, which a meter that does not use it can compile out. The Go encoder eliminates on rows instead, once for each
length, and the two agree at all 231 lengths.
