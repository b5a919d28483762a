# Readings that a network server had dropped counted as delivered

**Found by** a model that [checked the forwarder's lines](../runs/check-of-the-lines.md).

**How it showed.** An agent passed on frames with MAC commands while the forwarder was down. The server then dropped 300 readings, of which 100 were not in doubt.

**Cause.** A server acknowledges a frame that its meter's next has overtaken, and the forwarder knew only of the later frames that it had read.

**Fix.** An answer delivers a reading only if that is under 10 s old, has a certain time, is no replay, and follows no later frame that either feed has shown. Any other is sent, and stays in doubt, unless the operator gives `--settle-late`.
That also covers a replaced forwarder, whose readings are old by the time that it wakes.
A replay used to exit with 1 when it left an acknowledged reading in doubt. It now exits with 0, and says how to save and settle those.

**Not built.** Asking the cluster for the meter's newest counter is not enough, since joins never reach it, and agents relay while it is down.

**What is left** is `quick-frame-overtakes-reading`: a later frame within those 10 s, from an agent or another forwarder, of which the cluster has yet to tell. Semtech's protocol has no answer that would show it, and a shorter limit would put every failover's readings in doubt.

**Cost.** Each outage of over 10 s leaves readings to settle, most of which did arrive, and they hold the feed until then. The forwarder remembers each meter that it has served for 10 to 20 s.

**Tests.** `TestAReadingThatTheServerMayHaveDroppedIsSentAndStaysInDoubt`, `TestABacklogReachesTheServerAndStaysInDoubtUntilItIsSettled` and `TestAnIgnoredGatewaysReadingsOutliveTheForwarder`.
