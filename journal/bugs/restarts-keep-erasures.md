# Restarts kept a quiet shard from forgetting erasures

**Found** as a lead by a model that tested the core. It was staged on e707b7a6 in a test of one shard, and not shown on real processes.

**Cause.** A shard's clock is that of its last entry. A quiet shard, such as a sealed one, noted the time only while its records waited to expire. After that, each restart made its erasures younger again.
So it could keep erased EUIs for good, and refuse every erasure once it had 100,000.

**Fix.** It also notes the time while it lists an erasure. That costs an entry every hour or two.

**Test.** `hosted.TestAQuietShardNotesTheTimeUntilItsErasuresAreForgotten`.
