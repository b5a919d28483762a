# The Things Stack dropped most of an agent's spool

**Found by** a model, as tester, with a stand-in that it wrote from the server's source.

**How it showed.** After an outage of 30 s, 611 to 632 of 960 frames never reached the application, and the agent counted none as lost.

**Cause.** The agent sent 500 frames a second. The server takes 160 from one gateway, and acknowledges the rest too.

**Fix.** The spool goes at 30 frames a second at most, beside the forwarder's 100. The server now takes all 960. A meter's frames also wait for each other, since a lost one was otherwise overtaken.

**Cost.** An hour's outage at 50 frames a second takes 100 minutes to clear, against 6. The longer that takes, the more spooled frames a live one overtakes, which the agent cannot see or prevent. The cluster has those readings.

**Tests.** `TestTheSpoolGoesAtAPaceThatTheThingsStackTakes` and `TestASpooledFrameDoesNotOvertakeItsMetersLast`.
