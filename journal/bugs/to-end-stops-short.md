# `ToEnd` stopped short of the end

**Found** by a tester, which was a model, while it tested the Go client and the commands that read on 94be405.

**How it showed.** A node was cut off just after its restart. `ToEnd` returned nil about 40 readings short.

**Cause.** The goal was the `end_offset` of one replica, which may be a second behind.

**Fix.** The client sets `leaders_end`. The node then asks the shard's leader, through the log, and gives no earlier end. It also says if the leader has sealed the shard. That costs one commit for each shard of such a call. A node of 94be405 ignores the field.

**Test.** `TestAReplicaThatIsBehindGivesTheLeadersEnd`.
