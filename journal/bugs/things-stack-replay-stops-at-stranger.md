# With The Things Stack, a replay stops at the readings of a gateway that it does not know

**Found** by a tester, which was a model, on ec14d8fc.

**How it showed.** The server answers only its own gateways. One is not registered there, so its readings are in doubt. Later readings of a registered gateway fall into doubt unsent.
Each `forward network-server --replay` then fails with "the target does not answer", and sends none of the later ones. If the server answers the forwarder's made-up gateway, the same replay sends them all.

**Promise.** docs/forward.md, "Late readings": the replay sends any reading that has never gone.

**Cause.** The pusher calls a gateway ignored only while another is answered. A replay whose first span has only that gateway's readings knows no other to ask for, as in [`things-stack-standby-never-relieves`](things-stack-standby-never-relieves.md). So it takes the server to be down.

**Fix.** If the made-up gateway gets no answer, a replay learns up to 16 gateways from the audit feed, and the pusher's probes go in their names until a frame is answered. A restarted forwarder had the same blind spot, and does the same.

**Cost.** Such a replay begins 2 s later. If the server knows none of the 16, it fails as before.

**Test.** `TestAReplayGetsPastAGatewayThatTheServerDoesNotKnow`.

**Script.** `experiments/finds/testdata/edge/things-stack-replay-stops-at-stranger`.
