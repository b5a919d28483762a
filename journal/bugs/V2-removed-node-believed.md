# A removed node was given meters' keys

**Found** by a model that read the journal of 94be405, and shown by another on that commit with a mock that had a removed node's credential.

**How it showed.** While the real nodes were paused, `meters add` gave the mock a meter's keys, and reported success.

**Cause.** The client waits 1 s for a second node's word on who is barred, and then goes on with one.

**Fix.** It sends keys only if two different nodes, neither of them barred, have answered in the last 20 s. They are told apart by their certificates, so one node at two addresses counts once.

**Cost.** An admin who can reach only one node, as through one tunnel, can no longer store meters.

**Left.** A station that starts while it reaches only a removed node, and has not heard of the removal, still takes its acknowledgements. That takes an impostor with the node's key, since the program itself acknowledges nothing without a majority.

**What was tried.** A station was made to wait for a second node before it used its first. It then sent nothing to a sound cluster of which it could reach one node, and `TestStationStaysWhenThereIsNowhereToMove` and `TestStationFollowsTheClusterToNodesThatItsCredentialLacks` failed.
No rule at the station can serve both cases. An impostor can send exactly the bytes that the sound node would, under the same certificate, and a station that does not believe the sound one fills its spool and loses reports.
A node could pass on a peer's signed word, but a node of 94be405 has none to give, and an impostor would pose as one.

**Tests.** `TestNoKeysGoToANodeOnItsOwnWord`. `TestAStationTakesNoAcknowledgementFromARemovedNodeAlone` is expected to fail.
