# A network server could swap two frames of a meter, and a deep line held up its shard

**Found by** models that read the forwarder's lines. No server was seen to swap frames.

**Cause.** ChirpStack waits out each frame's copies by itself, and then handles it. The Things Stack has a worker for each. So two frames that come a round trip apart may be handled in either order, and the older is then dropped.

**Fix.** A meter's next frame goes 100 ms after the answer to its last, or a tenth of the time between the two if that is less.
One meter's 288 readings then take 30 s or more, for which their shard would confirm nothing. So the part of a line that must wait over a second is set aside, for up to 64 meters at once.

**Cost.** What is set aside is in doubt until it has gone, and needs a replay if the forwarder stops first. A server that stalls for over 100 ms can still swap two frames of a backlog, but those are in doubt.

**Tests.** `TestAMetersReadingsLeaveTheServerTimeToHandleEach`, `TestAFewMetersDeepBacklogsDoNotHoldUpTheirShard` and `TestALineThatWasSetAsideArrivesWhole`.

## Related leads

- **An overflowing buffer** [did cost readings](overflow-passes-for-ignored-gateway.md).
- **The limit of 131,072 waiting readings** stays. Those beyond it are in doubt and the cluster keeps them, so none is lost.
- **A forwarder that falls behind** at 27M meters with the default window still needs `--large-buffer`. That was not run again.
