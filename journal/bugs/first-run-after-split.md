# A first run long after a split left cursors that never worked

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405. Another met it after a restore (`new-reader-refused-after-restore`).

**How it showed.** A new program ended early in its first run. Each later run failed with "offset 0 of shard 6 is no longer kept".

**Cause.** From the oldest record, the handler got an emptied parent's last batch before its children had cursors. That cursor alone means "read the children from 0".

**Fix.** The children of a parent with nothing left to read begin first, as they already did from the newest record.

**Test.** `TestAFirstRunLongAfterASplitMayEndAtAnyBatch`.
