# A removed node was given meters' keys

**Found** by a model that read the journal of 94be405, and shown by another on that commit with a mock that had a removed node's credential.

**How it showed.** While the real nodes were paused, `meters add` gave the mock a meter's keys, and reported success.

**Cause.** The client waits 1 s for a second node's word on who is barred, and then goes on with one.

**Fix.** It sends keys only if two different nodes, neither of them barred, have answered in the last 20 s. They are told apart by their certificates, so one node at two addresses counts once.

**Cost.** An admin who can reach only one node, as through one tunnel, can no longer store meters.

**Left.** A station that starts while it reaches only a removed node, and has not heard of the removal, still takes its acknowledgements. Demanding a second node there would stop every station that has a route to only one.

**Tests.** `TestNoKeysGoToANodeOnItsOwnWord`. `TestAStationTakesNoAcknowledgementFromARemovedNodeAlone` is expected to fail.
