# One station's return holds up all readings on their way to a network server

**Found** by a tester, which was a model, on ec14d8fc. Release 0.6 passes the script.

**How it showed.** One station that hears 50 readings a second loses its uplink for 20 s. Soon after its return, the live readings of every other gateway stood still for about 4 s, so their meters could get no answer.
At 90 a second, which is within the default `--gateway-rate`, they stood still again and again for up to 10.4 s, and some stayed in doubt. Without the outage, the slowest took 0.2 s.

**Promise.** docs/forward.md, "Network server": a station's backlog is listed as in doubt while it waits, so that it holds up no other readings.

**Cause.** The station's last 10 s of reports do not count as `cameLate`, so they join its gateway's live queue, which goes at 100 a second. Its older ones end the round.
`Subscriber.drain` then reads no shard until that queue is empty, since `Server.hurry` sets aside only readings that wait for their own meter's.

**Fix.** While the server answers and a shard has caught up, a reading is set aside at once if its gateway has over a second's worth waiting. At the end of a round, so is any that has waited 200 ms, whatever the reason.
They keep their places in their gateway's queue. A stop waits for them, as it did when they were not set aside.

**Cost.** Up to 65,536 such readings are listed as in doubt while they wait, and need a replay if the forwarder is killed or relieved. Beyond that number, the shards wait as before.

**Tests.** `TestOneGatewaysQueueHoldsUpNoOtherAndOutlastsAStop`, `TestAGatewaysLongQueueHoldsUpNoShardThatIsCaughtUp`, `TestANewReadingBehindAGatewaysLongQueueIsSetAsideAtOnce` and `TestNoLiveReadingIsSetAsideForAServerThatIsDown`.

**Script.** `experiments/finds/testdata/edge/returning-station-stalls-forwarding`. `RATE=90` gives the busier station.
