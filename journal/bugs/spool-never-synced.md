# Backlog in memory was never synced

**Found by** a model that tested the clients and the station agent on 94be405.

**How it showed.** A power cut 20 s after the last frame lost all 50 frames for a network server that was down, and 210 of a burst of 3,000 reports.

**Cause.** Only segments with parked reports were synced, and the outbox took the first of those back within 100 ms.

**Fix.** A segment also counts as lingering while the outbox holds backlog from it. Files that a killed run wrote in the last minute are synced too.

**Tests.** `TestBacklogInTheCallersHandsIsSynced` in `internal/station/spool`.
