# A node works on any number of `PutMeters` calls at once, at about 65 MB each

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Plain use of the API. A loader of the user's own sends its calls of 50,000 meters side by side. The Go client keeps to six at once, and `docs/api.md` names no such limit.

**How it showed.** No call is refused or made to wait, and the node that takes them grows far past its sizing. A list of 27 million meters is 540 such calls, which would take over 30 GB.

**Cause, mostly from reading.** `newGRPCServer` in `internal/server/listen.go` allows 4,096 calls of 4 MB on each connection. `checkMemory` in `internal/server/admin/memory.go` is asked once as a call begins, and goes by the last collection. Nothing counts the calls in hand.

**What would be right.** A node works on a bounded number of large calls. The others wait unread, or get `UNAVAILABLE`.

**Test.** `experiments/finds`: `TestFinds/parallel-puts-exhaust-memory`, which is expected to fail.
