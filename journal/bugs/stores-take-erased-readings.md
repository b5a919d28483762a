# PostgreSQL and Kafka can get a meter's readings long after its erasure, if their link stalls meanwhile

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault. The link to the store stalls for 20 s, and a meter is erased meanwhile. A slow store with a backlog, or a frozen forwarder, should do the same.

**How it showed.** `meters erase` returns, and the owner deletes the meter's rows as the manual says. Its five readings, with their payloads, are then inserted, and stay. `TARGET=kafka` shows the same. With `TARGET=http` they are held back.

**Cause, mostly from reading.** `internal/forward/store.go`, `write`, commits up to 256 waiting batches, and whatever lies in the streams' buffers, with no check like that of `reread.go`.

**What would be right.** A store's readings are checked for erasure after 5 s in hand, like the others'.

**Test.** `experiments/finds`: `TestFinds/stores-take-erased-readings`, which is expected to fail.
