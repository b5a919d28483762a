# A `plain` frame that was only held missed its import

**Found** by a model, in a [run on starved cores](../runs/starved-cores.md).

**How it showed.** A new range's frame found no room, and its keys came within its 4 s of holding. It was kept just after the import's look, and waited for the meter's next frame.

**Cause.** A put looks only at the frames that are kept by then, and the later look at a held frame did not count as following a put.

**Fix.** Such a frame's address gets the same look again. That does not depend on a match, so a failure pays as it would have in the first.

**What else was considered.** Judging it as a new arrival would let it overtake the kept frames with lower counters.

**Test.** `TestAPlainFrameThatIsOnlyHeldIsDeliveredByItsImport` in `internal/core/shard`.
