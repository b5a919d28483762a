# A node's peers took its port while it was down (H8)

**Found** by a model in [a trial](../runs/fourth-release-check.md#trials-as-a-user) of three nodes on one machine, whose ports were in the range of outgoing connections. Its log was not kept, so only the conditions and the symptom tie it to this cause.

**How it showed.** A restarted node did not answer. In the repeats, it exited with "address already in use".

**Cause.** Peers dial a stopped node ten times a second, each time from a new port. Sooner or later that is the node's own, and TCP connects the socket to itself. Go notices and closes it, which leaves the port in TIME-WAIT for a minute.
The earlier guess blamed another program. The 300 restarts that failed to show it had probably left the node down too briefly.

| three real nodes, of which one was killed and started again | before | with the fix |
|---|---|---|
| The usual range, and down for up to 270 s | 1 of 5 could not start, after 113 s | Not run |
| A range of 300 ports, and down for up to 20 s | 5 of 5 could not start | All 5 started, each beside such a socket |
| The same, with its port outside the range, and down for 100 s | It started | Not run |

**Fix.** On Linux, nodes and clients dial with `SO_REUSEADDR`, so a node can listen on a port that such a connection has or had. Resetting the connection would not have covered one that is open to another node.
Any other program's connection can still take such a port, and so can a backup's. The node then exits and says why, as any server does. The manual's port, 7400, is outside that range.

**Test.** `TestANodeCanListenOnAPortThatAConnectionHasTaken`.
