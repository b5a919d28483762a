# A passing read error stranded the spool

**Found by** a model that tested the clients and the station agent on 94be405.

**How it showed.** After 3 s of read errors, 10,605 of 12,000 reports were never sent, and the agent logged that its backlog was cleared.

**Cause.** `Spool.Backlog` cleared a segment's parked marks whether or not it had read them, and was called ten times a second.

**Fix.** Only the records that were read lose their marks. The segment is tried again after waits that double up to 10 minutes, and the others go meanwhile. It counts as backlog all that time.

**Tests.** `TestAFailedReadIsTriedAgainAndHoldsUpNoOtherSegment` in `internal/station/spool`.

**What is deleted.** A segment goes only when nothing in it is held or parked. A mark is dropped unread only if the whole file was read and the record fails its checksum, or if the file is gone.
Records behind a sector that never reads again are kept, but not sent.
