# A stale cursor made a reader pass over a whole shard

**Found** by a model that tested the clients on 94be405, and by one that tested the forwarders (`kafka-skips-shard-after-restore`).

**How it showed.** A restore undid a split, and later splits used the same numbers again. `tail --cursors` then left out a whole child, and exited with 0. The Kafka forwarder, which stores no cursor for a child with no readings, did the same.

**Cause.** A cursor below a shard that had none was taken as proof that the reader had begun after that shard's end, even when the reader had just come from its parent.

**Fix.** A reader that comes from a parent reads each child. The change came with the fix for [a first run after a split](first-run-after-split.md).

**Test.** `TestAStaleCursorBelowAChildDoesNotPassOverIt`.
