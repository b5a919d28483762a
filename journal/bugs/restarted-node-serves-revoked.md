# A node that had been away served a revoked credential

**Found** by a model, as a tester of the operator's commands.

**How it showed.** A node was stopped while an admin was revoked. Calls that waited for it were served when it started: a viewer got a newer reading, and the admin's changes were committed. By a reading of the code, a paused node could do the same.

**Cause.** The gate goes by the node's own topology, which is old until a peer answers its first beacon. The node passes calls on under its own credential, so no leader checks the caller again.

**Fix.** A client's context carries its check (`server/vigil.go`, `server/routing/callers.go`).

- A command leaves only once some peer has answered a probe that was sent at most 0.5 s before the call came, and no peer's beacon names a newer topology. The caller is then checked again. The probe bears this node's own clock, so messages that waited in a socket during a pause do not count.
- A call is handled, and each answer is sent, only while the node has the topology of the peers that it hears. That also covers a stream that was open during the absence.
- A node that hears nobody goes by its own topology, since `status` and `accept-loss` must work there. It first listens for 1 s after its start. A peer that sends no beacon within 1 s counts as not heard: the first version waited for it, and so refused `status` beside the stand-in peer of `test/formats`. It commits nothing for a client, unless it is the group's only voter.

**Options that lost.** Holding calls only at the start leaves pauses and partitions. Naming the caller to the leader leaves reads from the node's own replicas, and nodes of 0.6 would not check.

**Cost.** Answers wait for up to two beacons after a change of the topology on a node that has no replica of the metadata group. Over a round trip of more than 0.4 s, a call's first command waits for the excess. Reports do not pass this way.

**What remains.** A node that is away for under 0.5 s can lag by that much, where a running one lags by a beacon. A revoked station's reports are taken for up to 0.1 s after its node has caught up.

**Test.** `test/commands`: `TestARevocationHoldsOnANodeThatWasAwayFromItsFirstCall`.
