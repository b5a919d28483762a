# A restarted meter's new readings get `counter_used` (U3)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it shows.** In a large fleet, a meter goes back a few counters under the same keys. Its new readings get `counter_used`, like late copies, until it reaches its last delivered counter and gets `counter_reset`.

**Cause.** From 131,000 meters to a shard on, only each meter's last counter has a digest.

**Why it is open.** The verdict is true, and promise 3 forbids the delivery either way, so no fix saves a reading.

Take two histories that differ only in the payload that counter 90 had, and then let the same frame come with that counter. It is a late copy in one, and a new reading in the other. So a shard must keep some bits of each delivered frame to tell them apart.
The time of hearing cannot stand in for those. A retransmission, or a station's wrong clock, gives the copy the same time, as in [U1](U1-false-counter-reset.md).

**What was tried.** More digests, in the counters of a shard with 562,500 sessions, which is a 48th of 27M. Each session got 20 frames and then went back ten counters. It ran once, on shared cores.

| digests a session | the verdict | the shard's digests | at 27M meters | ns to take a counter |
|---|---|---|---|---|
| 1, as now | `counter_used` | 4.5 MB | 0.2 GB | 138 |
| 16 | `counter_reset` | 72 MB | 3.5 GB | 168 |
| 128 | `counter_reset` | 576 MB | 28 GB | 192 |

A node for that fleet has 12 GB, so an upgrade to the last row would stop it. The middle one takes over a quarter of that memory, and still misses a meter that goes back 17 counters.

**Test.** `TestARestartIsNamedInALargeFleet` is expected to fail.

**Ended at level 5.** `counter_used` allows both, and `status` names a meter whose live frames keep getting it. See [the decision](../proved-verdicts.md).
