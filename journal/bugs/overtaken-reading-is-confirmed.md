# Readings that a network server had dropped counted as delivered

**Found by** a model that [checked the forwarder's lines](../runs/check-of-the-lines.md).

**How it showed.** An agent passed on frames with MAC commands while the forwarder was down. The server then dropped 300 readings, of which 100 were not in doubt.

**Cause.** A server acknowledges a frame that its meter's next has overtaken, and the forwarder knew only of the later frames that it had read.

**Fix.** An answer delivers a reading only if that is under 10 s old, has a certain time, is no replay, and follows no later frame that either feed has shown. Any other is sent, and stays in doubt, unless the operator gives `--settle-late`.
That also covers a replaced forwarder, whose readings are old by the time that it wakes.
A replay used to exit with 1 when it left an acknowledged reading in doubt. It now exits with 0, and says how to save and settle those.

**Not built.** Asking the cluster for the meter's newest counter is not enough, since joins never reach it, and agents relay while it is down.

**A frame that its gateway held** (`late-gateway-frame-is-confirmed`) looked fresh, and the forwarder had forgotten the meter's next one after 10 to 20 s. From level 7 the shard marks a reading `out_of_turn` if its session has a higher one, or has been replaced. No answer confirms such a reading.
The mark is the top bit of the profile's byte, so it costs no room. It needs a delivered counter, since an import that raises the next counter would otherwise put every joined meter's first frames in doubt.

An agent's backlog is often out of turn too, but the server had it on time. So a marked reading that waited over 10 s for the cluster is doubted only if the gateway's own `time` shows that it was held, or the forwarder still knows of the later frame.
The tester's script, with frames held for 25 s, had all 40 confirmed and dropped. It now has all 40 in doubt, with `plain` and with `full`.

| also considered | why not |
|---|---|
| The forwarder remembers every meter | That is hundreds of megabytes for 27 million, and a standby knows none of it. |
| Doubt every marked reading | Each outage of the cluster would put a large share of an unmodified fleet's backlog in doubt, and send it twice. |
| The shard compares with its newest reading's time | Only the accounts have that, and no delivery may depend on them. |
| The agent judges by `tmst` | A restart of the packet forwarder looks the same as a held frame. |

**What is left** is `quick-frame-overtakes-reading`. It includes a held frame if either it or the later frame then waits for the cluster. Otherwise it is a later frame within those 10 s, from an agent or another forwarder, of which the cluster has yet to tell. Semtech's protocol has no answer that would show it, and a shorter limit would put every failover's readings in doubt.

**Cost.** Each outage of over 10 s leaves readings to settle, most of which did arrive, and they hold the feed until then. The forwarder remembers each meter that it has served for 10 to 20 s.

**Tests.** `TestAReadingIsOutOfTurnBehindALaterOneOrItsSessionsReplacement`, `TestAnAnswerToAnOvertakenFrameProvesNothing`, `TestAReadingThatTheServerMayHaveDroppedIsSentAndStaysInDoubt`, `TestABacklogReachesTheServerAndStaysInDoubtUntilItIsSettled` and `TestAnIgnoredGatewaysReadingsOutliveTheForwarder`.
