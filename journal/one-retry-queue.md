# One queue for retrying kept frames

**The problem.** A review counted 25 fields and 40 methods in `leader.retries`, over ten files, with the whole `term` embedded. An address could be due, postponed, paged, unpaid or in a far search, and nine maps were keyed by it.
Questions such as "may its hints be dropped?" had to look in four of them, and [L7](bugs/L7-retries-stand-still.md) came from missing one.

**Options.**

- One state for each address was the first idea. It does not fit, because a new frame or a put can come at any time. An address is then in a round, postponed and searching at once.
- One job for each address, with a set of things that it waits for, was chosen. The job has its cause, its two cursors (pages and searches) and its hints, and is forgotten when it has none of those. The lists that remain only give the order of turns.

Package `retry` sees the leader through an interface of nine methods. `leader.keeper` is left with the room and the keeping.

**What it changed.** No rule and no stored byte. The shard's tests passed unchanged but for two type names. A due address now takes a job of about 100 bytes while it is in a round, where it took about 30, so the map is made afresh after a large one.

**The second pass does not share it.** [That](second-pass.md) can take hours, and this queue's due addresses are removed in order and hold up expiry. A second pass hands this queue the frames that need a far search.
