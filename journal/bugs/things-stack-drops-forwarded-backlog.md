# The Things Stack dropped most of a forwarded backlog

**Found by** a model, as tester, with a stand-in that it wrote from the server's source.

**How it showed.** After an outage of 30 s, the server took 130 to 156 of one gateway's 960 readings. None was in doubt.

**Cause.** The pusher paced datagrams and not frames. The server has 32 workers for a gateway, each frame holds one for 200 ms, and it acknowledges the frames that find none.

**Fix.** A gateway gets 100 frames a second, four at once, and `--gateway-rate` raises that. The server now takes all 960.
That pace alone would have let one station's backlog stop the fleet's live readings, so such a backlog is set aside and gives way. See [the decision](../a-pace-for-the-network-server.md).

**Cost.** A gateway that alone hears over 100 readings a second needs the flag. A pulse of a busy gateway's live frames takes 10 ms for each beyond the fourth. A stop in a backlog takes longer.

**Tests.** `TestAForwarderAndAnAgentTogetherFitTheWorkersOfTheThingsStack`, `TestAStationsBacklogHoldsUpNoLiveReading` and `TestLiveReadingsPassAStationsBacklog`.
