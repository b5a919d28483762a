# Readings that a sound gateway had heard stayed in doubt

**Found by** a model that tested the forwarders on 94be405.

**How it showed.** The server ignored one of two gateways, and the forwarder was down for 12 s. About half of the readings never arrived, not even with `--replay`.

**Cause.** A reading names only its first copy. The others are in the audit feed, which the forwarder read only at its newest end.

**Fix.** When all of a reading's gateways are ignored, and its copies were not gathered live, the forwarder looks them up. It finds the reading's time in its shard's audit feed by halving, and reads on for 10 s of it.
To send the frame in the name of a gateway that never heard it was rejected, since the server would aim downlinks by that.

**Tests.** `TestAnOldReadingGoesByAnotherGatewayIfItsOwnIsIgnored` in `internal/forward/netserver`.

**What is left.** The feed has no index by reading. A copy is missed if it came as a station's backlog, if it went to a child of the reading's shard, or if a run of backlog misleads the halving. Its reading is not lost, but stays in doubt, which the manual allows only for a reading that no other gateway heard.
`TestAnOldReadingGoesByACopyFromAStationsBacklog` is an expected failure for the first case. No fix was tried.
