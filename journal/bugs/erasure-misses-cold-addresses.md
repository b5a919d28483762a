# An erasure left the stored reports at a cold session's address

**Cause.** A report that names no meter is withheld by its address. An erasure took its addresses from the meter's home, which forgets cold sessions. Only the marks for later reports used the archive. So the audit still served the frames of such a session's backlog.

It takes ten days, so it was shown in the shard's rig.

**Fix.** Each shard adds the addresses from its archive, and returns them. The registry passes them on to the sealed shards above it, which have feeds but no archive.

**Tests.** `shard.TestAnErasureCoversTheStoredReportsAtAColdSessionsAddress` and `registry.TestAnErasureGivesASealedShardTheAddressesOfColdSessions`.
