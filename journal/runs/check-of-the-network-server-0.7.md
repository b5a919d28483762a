# A check of the fixes on the way to a network server

A model that wrote none of them tested 1b26efc0, c7d0e6fc, c9beaefd, 33a32649 and 9ebfed40 on real processes, on a very busy machine.

## Found

All three come from c9beaefd.

- [`stopping-forwarder-ignores-successor`](../bugs/stopping-forwarder-ignores-successor.md) is fixed.
- [`stop-between-rounds-drops-queue`](../bugs/stop-between-rounds-drops-queue.md) is fixed.
- [`gateways-queue-widens-a-kills-doubts`](../bugs/gateways-queue-widens-a-kills-doubts.md) is open.

## A reading that arrives twice

A forwarder was paused for 2.3 s, 16 times. Two of 15,905 readings came again from the same socket as it woke, and neither was in doubt. With release 0.6, one of 15,844 did.
That fits the documented resending of a frame whose answer it has not yet read. The checker run that first showed a repeat was not at hand, so this is only the likely cause of that one.

## What held

- Three runs of the `checker` scenario, in which the forwarders' round trip to the cluster was 0, 200 and 400 ms. Of 95,327 frames, none was lost, dropped unlisted or repeated unlisted.
- Eighteen stops at 80 ms steps around a round's end, at a round trip of 300 ms, left no answered reading in doubt.
- The six fixes' scripts, five others of this area, and 11 earlier scripts for forwarders. `TestMixedFleetThroughSingleFaults` passed too.
- The new forwarder passed both new scripts and `returning-station-stalls-forwarding` with nodes and agents of release 0.6.
- The tests that those commits changed assert what they did before.

## Tests that failed by chance

With a load of 200 to 300 on 32 cores, `TestLateReadingsStopNoShardWhileAnotherWaits` failed in one of 18 runs. It allows 4 s of real time without a reading, and the cause was not traced.
`TestOneIgnoredGatewayHoldsUpNoOther` and `TestMQTTCatchesUpWithLiveTrafficAboveItsLeastPace` each ran out of time once, and passed when run again.

## A survivor that counts as agreeing

By reading, the fix for [joined-logs-repeat-readings](../bugs/joined-logs-repeat-readings.md) lets no offset be used twice. A source counts only if its log had this replica's last entry during this very Force, since each Force clears that record.
To have stored a replacement, it would have had to drop that entry. If the last entry changes afterwards, the older test applies. A source on an old disk can mislead it, as one without a gap already could.
`TestAnAcceptedLossJoinsTheSurvivorsLogs` passed on 24 seeds, and so did the simulations' tests of forks. It was not staged on real processes.

## Not tried

A thin link to the cluster, MQTT and HTTP forwarders on a slow one, the agent's throttle beyond its script, a standby of release 0.6, and the rest of test/faults.
