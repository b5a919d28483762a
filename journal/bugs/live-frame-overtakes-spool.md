# A live frame overtakes those that an agent has spooled for its network server

**Found** by a model, as a cost of [the spool's pace](things-stack-drops-spooled-backlog.md), and confirmed by another with an agent and a mock server. [One sender](../one-sender-of-late-frames.md) has ended it wherever a forwarder runs. The rest is the known issue `no-forwarder-drops-missed-frames`, and the reason below says why it has no fix.

**How it showed.** A meter's first frame was spooled in an outage of the server, and its second was heard afterwards. The mock got the second first. A real server acknowledges and drops the first then, and the agent counts it as `passed_late`.

**Cause.** The relay sends each live frame at once, and knows nothing of the spool.

**What was considered,** and not built. The agent could hold a meter's live frames behind its spooled ones. But the meter would get no answer until the spool had drained, which can take hours, and any other gateway that heard it would still overtake them.

**Test.** `station.TestWithNoForwarderAMetersNextFrameWaitsForItsMissedOne`, which is expected to fail.
