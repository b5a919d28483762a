# The profile `full`

With predictable readings, `spread` recovered 98%. Three groups gained little: fleets that encrypt twice (50% on a normal day), uplinks
with FOpts (nothing), and meters on weak links (78% with `spread`, 87% with `lean`). A utility changes its firmware once, so one
profile had to serve all three. Figures are from `sim score`, normal / storm. Tuning used seeds 1 to 7, and `docs/recovery.md` uses others.

## A new code, or more equations on the old one

LoRa pads the last block, so 56 bytes take the airtime of 55 at all rates but SF9. A trial had shown 6 points for that byte, by
lengthening `lean`'s checksum. But a frame of 56 bytes may also be `lean` with a 41-byte reading, or an unusual uplink.

| option | cost |
|---|---|
| A code of its own for each count of spare bytes | Up to five codes at each size. Agents, the intake and every stored report must tell them apart, on damaged frames too, and old agents mark nothing |
| The same, with all seven prefix bits folded | 3.3 more points (`frame-layout.md`), but noise can no longer be dismissed, and it is a quarter of what stations hear |
| The address overlaid on the checksum | About 6 more points in a prototype, which leaned on simulated geography, and needed a second index and a second search. Not built |
| **`lean`'s code at the frame's size, with check bytes inside the reading's place** | The solver needs a second set of tables for such a size |

So a `full` frame is an intact `lean` frame to everything that has no key, as a `spread` one is. No stored report changed, and no
message. The check bytes are the running low bytes of one CRC, so the equations nest: those for one byte hold in a frame with two.
Where registered lengths are under five bytes apart, the solver takes the fewest, and is never wrong.

The nested code lost nothing against the plain longer checksum. With the old solver and random payloads it gave 56.6 / 72.3 and 55.9 / 71.2 on `bytes`,
on two seeds and over all six rates, against the trial's 56.0 / 71.6 for 56 bytes at every rate.

## Unusual uplinks

| option | trouble |
|---|---|
| The cloud guesses likely headers | Free on the air for ADRACKReq and ACK, but each such clean frame fails a trial or more. When a network server is down, the whole fleet sets ADRACKReq, and would burn a quarter of the budget. It cannot carry FOpts at all |
| One byte of differences from the usual header | A byte shorter if the port is usual, but an unregistered length has no usual header to differ from |
| **The port, the FOpts and a control byte after the payload** | Two bytes more than `plain` |

The explicit form needs no registration. The payload comes first, so its bits lie where history and the sender index expect them, whatever
follows. The control byte is the last that is not a check byte, which tells how many of those there are without the data rate.

An explicit frame is solved without its check bytes, since a damaged one does not show where they begin. We expected to need a guess
for each length of FOpts to reach 80% with water readings. It gave 89.5% as it was, so that was not built.

An explicit frame can have a usual size: ADRACKReq at SF12 takes the place of the two check bytes. A rule that lengthened it would
have cost 164 ms on the weakest links, for life. Instead a Full search that finds nothing likely ends with a Quick one in `lean`'s equations.

Any size can now be a meter's, and tables for all 231 would take 6 GB. Sizes that no registered length gives share 256 MB, and get
tables only for a frame that shows a meter's address.

## Why `spread` lost on weak links

There a burst grows by five bytes a dB, and one lost copy in five has over 22 damaged bytes. `spread` has 1.8 unpredictable bits in
every byte, so about 23 bytes use up its 43 equations wherever they fall. `lean` has none in its first 43 bytes, so a burst of any length is
mended if it misses the tail. Even spacing is best only while bursts are short. The older models seldom made such long ones.

No burst hits both ends of a frame, so slots there shorten what a long burst meets. But a short burst on such a cluster shows
in no comparison, and with a leak the search has few equations to spare. With the old decoder, on a normal day, 4,000 lost readings a cell:

| slots at head, tail | hourly water log | with a leak | `weak-bursts` |
|---|---|---|---|
| `lean` | 90.3 | 81.4 | 86.0 |
| `spread` | 98.2 | 87.7 | 77.1 |
| 0, 0 | 98.4 | 90.4 | 82.8 |
| 24, 0 | 98.2 | 89.6 | 85.0 |
| 32, 0 | 97.6 | 89.5 | 85.9 |
| 0, 24 | 97.9 | 87.8 | 85.5 |
| 0, 40 | 96.4 | 86.6 | 87.3 |
| 12, 24 | 97.9 | 87.7 | 86.8 |
| 24, 12 | 98.0 | 89.1 | 87.0 |
| **16, 16** | 98.2 | 88.8 | 86.4 |
| 32, 32, at every other bit | 97.8 | 86.4 | 88.2 |
| 24, 24 (3,000 lost) | 98.3 | 86.8 | 88.2 |
| 36, 36 (3,000 lost) | 96.7 | 84.8 | 90.4 |
| 46, 46 | The middle chunks have no slot for their checks, so no such code exists | | |

`experiments/bitorder` has the patch that sets these. No order met both 90 with a leak and `lean`'s figure on weak links, so the
decoder had to give the rest. Each change by itself, with 24 and 12:

| change to the decoder | water | leak | `weak-bursts` |
|---|---|---|---|
| None | 98.0 | 89.1 | 87.0 |
| Five times the limit on work | 98.0 | 89.3 | 87.0 |
| That, and three times the draws | 98.0 | 90.0 | 87.3 |
| Surprises priced 4 bits lower, and later ones 3 | 97.9 | 90.0 | 87.0 |
| Bursts expected twice as long | 97.9 | 89.4 | 86.9 |
| Two more unknowns allowed in a guess | 98.0 | 89.1 | 87.1 |
| More bursts expected | 98.0 | 88.7 | 86.9 |

With the cheaper surprises, longer bursts and one more round of draws, 16 and 16 gave 98.4, 90.7 and 87.9, and 24 and 12 gave 98.2, 91.1 and 88.0.
The first was chosen, as nearly all lost readings are ordinary ones.

We first gave those changes to every profile, and looked at the CPU only later. In a storm of ordinary water readings they made `lean`'s search 27% dearer
and `spread`'s 15%, and `lean` recovered 0.15 less. So the cheaper surprises are now for `full` alone, the further round for its lone copies while the search is not
behind, and the longer bursts are gone. With that round only in Deep, a storm of leaks gave 93.9, and with it in Full too 94.2.

Part of the gain on `weak-bursts` is an accident of that model, whose bursts never hang over an end. Under `weak-fades`, which do, all
orders were within 0.5 of 99. We paid about 1.6 points on leaks for 3.6 on a kind of damage that may or may not be real, because a format cannot be changed later.

## Two runs of symbols

The blind solver found two bursts only if each was one symbol or byte. The counter was a filter, applied after solving. But 97% of
frames have exactly the next counter, and supposing so gives eight more equations beforehand.

Each pair of runs that together fill the equations, less four, gets a one-byte hash that is blind to it, as pairs of cells have. That is
some 5,000 pairs, tested by about 25 long XORs. Eliminating for each pair, as `strong` does, would have taken some 300 µs on paper.

| `full`, random payloads, 15,000 lost | `bytes` | `symbols` | failed trials a reading, `bytes` |
|---|---|---|---|
| The old searches | 55.9 / 71.2 | 73.7 / 82.8 | 0.88 / 1.98 |
| Two runs, and deeper bursts over the address | 57.2 / 71.9 | 76.8 / 84.6 | 0.95 / 2.01 |
| One bit deeper where there are check bytes | 57.5 / 72.2 | 77.0 / 84.6 | 1.37 / 2.84 |
| Quick's long shots left to Full, which lists 96 | 57.5 / 72.3 | 77.0 / 84.7 | 1.33 / 2.93 |
| Homes | 58.1 / 72.7 | 77.3 / 84.8 | 1.20 / 2.57 |

By itself, on 5,000 lost, the search for two runs gave 0.7 / 0.5 and 3.1 / 2.0, and the deeper bursts over the address 0.2 / 0.1 on both. Leaving no
spare equations lost 0.6 on `symbols`, presumably because wrong solutions used up the work. Three more bits of depth gave 0.4, for nearly twice the trials.

Two runs add about 60 µs to a lost reading on `bytes`. So they are left out while the search is behind, and for copies whose sender history
would have known, which are mostly noise. At first they shared Full's limit on work, and were silently skipped for one frame in six; a test with
made-up runs showed it.

## Homes

An address has about two meters, and the sender is the one near the station. We first measured the most that this can give, by taking all other
meters out of the fleet and going a bit deeper: 0.7 / 0.6 on `bytes`, 0.6 / 0.3 on `symbols`, and 1.2 with a quarter of receptions noise.

| option | trouble |
|---|---|
| Drop the meters that a station is not known to hear | The long shots are worth about 20 points, so it loses unless 97% of receptions are foreseen. We have no data that says real ones are |
| Keep homes in the sender index, whose room unpredictable meters do not use | Such fleets skip the index altogether today, and would pay 490 MB for it |
| A replicated column | A new format, and three times the memory, for a hint that returns with the next reading |
| **Odds, from two bytes a session on the leader** | Lost at each election |

A far meter is doubted by just the share of delivered readings that came from far meters, and at most by 5 bits. With nothing learned, or no
geography, that is no doubt at all. It reached most of the bound: the last row above, and 56.8 / 72.1 to 57.8 / 72.5 with noise, for 8% to 19% fewer trials.

The gain rests on the simulator's geography, in which twelve stations can hear a meter. `sim run` sends earlier readings through stations of its own,
so a benchmark's homes are right only from a meter's second reading in the log, and the main number shows none of this gain.

## What is still lost

On `symbols` in a storm, 8.6 of the 15 points are one run that is longer than the equations, and 4.4 are two or more. A trial there succeeds about once
in a thousand, so the whole budget would buy 0.3 more. With water readings half of what is lost has a damaged address and a second burst, which spoils both fingerprints.

## On a cluster

`sim run` with the main job's flags, but 3 million meters, on three nodes of 4 cores of a shared machine. One run each, and every audit was clean.

| profile, payloads | recovered | airtime | CPU, µs a report | failed trials, millions |
|---|---|---|---|---|
| `lean`, hourly water log | 94.0 | 0.690 | 58 | 1.5 |
| `full`, the same | 99.2 | 0.678 | 45 | 0.4 |
| `full`, random | 72.2 | 0.743 | 56 | 1.4 |

On the weak-link log that showed `spread`'s loss, with made-up water readings, `full` recovers 87.5% and `lean` 87.1%. With the recorded ones, which
history predicts better, the same kind of damage gives 93% and 86%.
