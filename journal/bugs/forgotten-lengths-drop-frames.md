# An agent that restarted in an outage dropped repairable frames as noise

**Found by** a model that tested the agents on db888d70.

**How it showed.** Meters sent readings of 24 bytes, with a wrong bit in the first byte. They gave 60 of 60 readings, and none after a restart without the uplink.

**Cause.** Only its length shows that such a frame is a meter's. The cluster's lengths were only in memory, and the agent fell back on its flag's 40.

**Fix.** The agent stores the lengths in `lengths1`, beside its spool. Until it has any, from that file or a node, it keeps every frame with a bad CRC that is long enough. A node that gives only some of the stored lengths withdraws none.

**Cost.** One small file, written when the lengths change. An agent that has never reached its cluster spools more noise, which a full spool gives up first.

**Tests.** `TestARestartWithNoUplinkKeepsTheSameDamagedFrames` and the others of `internal/station/learned_test.go`.
