# `status` stayed healthy when the gateways behind a shared agent were dead

**Found** by a model, as tester. Nine of ten gateways lost their power. After 150 s, `status` was healthy, and `stations list` had all ten as connected.

**Cause.** A station counted as present while any node had a stream for it, and a shared agent keeps one for each listed gateway. A gateway's own agent did the same when only its packet forwarder had died.

**Fix.** An agent says in its `Spool` when its packet forwarder has sent nothing for two minutes, and sends that at once, with no report. The node that gathers a status then clears `connected` for every node, since the standby's node is not told.
A gateway that has reported in the last minute stays connected, since it may have been moved to another agent that its old one knows nothing of.

**Also considered.** To close a dead gateway's streams needs no new field. But its spool may still have to be sent, or recalled after a restore.

**Cost.** One field in two messages. An agent or a node of 0.6 behaves as before.

**Tests.** `TestTheClusterIsToldOfASilentPacketForwarderAndOfItsReturn`, `TestAStationWhosePacketForwarderIsSilentIsNotConnected`, and the script of this name.
