# A restarted meter's new readings get `counter_used` (U3, open)

**Found** by a model that listed the known bugs of 94be405 from the journal and the code.

**How it shows.** In a large fleet, a meter goes back a few counters under the same keys. Its new readings get `counter_used`, like late copies, until it reaches its last delivered counter and gets `counter_reset`.

**Cause.** From 131,000 meters to a shard on, only each meter's last counter has a digest.

**Why it is open.** The verdict is true, and promise 3 forbids the delivery either way, so no fix saves a reading. Telling the two apart takes a digest for each counter: 128 of 8 bytes are 28 GB at 27M meters, and even one byte each is 3.5 GB.
Going by the time of hearing would blame a backlog, as [U1](bug-U1-false-counter-reset.md) did. Neither was built.

**Test.** `TestARestartIsNamedInALargeFleet` is expected to fail.
