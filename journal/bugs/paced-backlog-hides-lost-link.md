# A standby did not take over during a paced backlog

**Found** by a tester, which was a model, on 6d925e08. Release 0.6 took over in 6.6 s.

**How it showed.** `forward network-server` was sending a backlog of 3,000 late readings, and lost its way to the server. After 30 s the standby had not taken over, and 3,819 readings waited.

**Cause.** A stall showed only if the target had taken nothing since it was last given a reading. A late reading ends a round, and no more are given until all in hand are answered, which takes long at a gateway's pace.
So one answer after the last was given hid any later stall, and the forwarder never looked for its target.

**Fix.** Readings count as offered for as long as any is under way. The takeover then took 9.0 s.

**Test.** `TestAStandbyRelievesAForwarderThatLosesItsWayInAPacedBacklog`.

**It came back.** The fix for [registered-gateway-stalls-forwarding](registered-gateway-stalls-forwarding.md) set such readings aside, and the watch for stalls did not count those. The test above failed in a run of the whole suite. A queued reading now counts as offered whenever it is sent.
