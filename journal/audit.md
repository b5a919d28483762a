# The audit is online, and keeps fingerprints

**Problem.** The promises must be checked on runs of 160 million reports (90,000 a second for 30
minutes), by code that shares no assumption with the server.

| option | cost for that run | outcome |
|---|---|---|
| Write the history to a file, and check it afterwards | About 50 GB, on the disk whose `fsync` is being measured (estimated at 300 bytes a report) | Not built |
| Keep open reports in a map, and forget settled ones | Small | Not built: a resent report gets a second verdict at any later time, and a duplicate reading may come an hour on. Both would go unchecked |
| Keep a fixed, pointer-free record of everything | 86 bytes and 3.6 µs for a transmission with three reports, measured over 5 million: 4.6 GB | Chosen |

A report keeps 8 bytes for good, in pages of 64 consecutive ids; its two times are dropped a minute after
it settles. That is why ids must count up at each station. Reports' frames and offsets get 16-bit fingerprints. A
fault that changes one record in a whole run is then missed once in 65,536 runs, and real faults change many.

**Duplicates are found by offset, not by consumer.** Each offset is judged when the first consumer
sees it, and every later sight must match. So any number of readers, on any replicas, cost one judgement,
and a node that rewrites history shows as `offset_changed` even if no single consumer saw both versions.

**Lateness is judged last.** Whoever injects a fault knows only afterwards how long there was no
majority. So waits over 10 s are kept, and cut by the excused periods at the end. An excuse restarts the
clock, rather than stopping it: a new leader cannot know how long a copy waited before.

**Giving up is timed from the transmission's first offer**, not the report's own. The lag is counted
from the air, so a service that has grouped the copies may give up a late one sooner.

**A wrong guess.** At first a batch marked as a replay on a subscription was a violation. The client
fetches what a broken stream lost and marks it so, which is right; the rule is now only "never twice".

## Two mislabelled records

[One](ten-times-fernmoor.md#left-open) was `too_damaged` for a report that the audit held to be undamaged. Of [the other](runs/against-the-second-release.md), on seed 9112, only the count was kept.
That seed's traffic was generated again: 10,655,092 reports, with 4,779,181 damaged copies and 2,658,880 of noise, repeats aside. These are all the ways to the word:

| way | expected in that run | found |
|---|---|---|
| A damaged copy has its frame's 32-bit hash, so the audit calls it undamaged | 0.0011 | It gives just one record, and the first one's text. The hash's seed is drawn for each process, so it cannot be replayed |
| The hash is weak for frames that differ by a burst | | No. Those pairs under 2,418 seeds made 11.6 billion trials: 1 collision in 32 bits for 2.7 expected, and 702 in 24 for 689 |
| Damage leaves a frame as it was, or two readings share a counter | | None in the traffic |
| Damage or noise leaves a frame intact | 0.028 | None in the traffic. It would be `bad_tag` or `unknown_meter`, which the audit allows |
| A report's id is used twice, or a verdict is of an earlier run | | It would also be `frame_changed`, but once in 65,536 |
| `clean` for a damaged copy, or a damaged copy's verdict for an intact one | 0 | By reading: the first needs equal bytes or a tag, and the second a failed check, which depends on the bytes alone |
| `counter_reset` for a true copy | 0 | By reading: a copy has its frame's digest, and a short digest errs only the other way |
| A compact entry or a pack comes back wrong | 0 | By reading: each match by hash is confirmed by the bytes |

So the only way that was found is the audit's own hash. It now has 64 bits for what a meter sent, at 8 bytes more a transmission, which also makes it stricter.
A violation now keeps its record's bytes and time, for the first 10,000 of each kind, and `sim run --json` prints them. The four wrong readings at 270M meters could have been compared that way.

With that audit, 14 overloaded storms with a kill had no violation: 30.9M verdicts from 7bc2ce0, the build that had failed, and 39.8M from 7783e5e. They had three nodes of one core, 2.25M meters on 12 shards,
36,000 readings a second for 40 s, a quarter noise, and seeds from 7001.

**This is not a proof.** A collision had a chance of about 1 in 70 in the first one's series, and 1 in 900 in the second one's run. If a billion damaged copies have been audited in all, which is a guess, two collisions have a chance of 2%.
The 14 runs rule out a fault that comes once in 10M reports, and not one that comes once in 100M. If the word appears again it is the system's doing, and the record will say which path.

## Evidence for every violation

The four wrong readings at 270M meters, and the two mislabelled records, were each explained by reasoning, because only fingerprints of the
bytes had been kept. Printing a violating record was not enough either: it shows what the consumer got, and not what was sent.

| option | why not |
|---|---|
| Generate the traffic again from its seed | It gives no times, nodes or offsets, and the fault tests' meters and agents are not replayable |
| Keep the last minute in a ring | A duplicate can come an hour after the first reading, and `sim run` may read the verdicts only at the end |
| Write every copy whole | About 540 bytes a transmission, by arithmetic |
| **A diary of every event, with a copy stored as its difference from the frame** | Chosen. About 380 bytes a transmission with three reports, by the same arithmetic |

The newest 384 MB stay in memory and the rest goes to an unlinked file, so the simulation and short runs never touch the disk. If the file cannot be written, the diary
grows in memory. Nothing is indexed: a run with a violation reads the diary twice at its end, and a clean run never does.

My first plan stored no bytes for a copy whose fingerprint matched its frame's. That is circular, since a collision would then also hide its own evidence. So a transmission
now keeps the place of its frame instead of a fingerprint, and a copy is compared with the bytes. The false alarm of the last section cannot happen any more, at any width of
hash: `TestNoCollisionInventsAViolation` makes every fingerprint equal. Frames have tapes of their own, which hold 7 s of a million reports a second, so that this comparison
seldom reads the file.

`BenchmarkTransmission`, 3M transmissions of three reports, old and new alternately on a busy machine: 2.04, 2.00 and 2.08 µs before, and 3.00, 2.77 and 3.31 µs after. That is a third of a core
at a million reports a second. It kept 99 bytes a transmission in memory, and now that plus the fixed 384 MB.
