# An orderly stop left a file in the network server's spool

**Found by** a model that tested the agents on db888d70.

**How it showed.** With a server 80 ms away, every SIGTERM left a `.spool2` file, on which release 0.5's agent exits. The server got about four frames twice.

**Cause.** The relay's links ended with the agent's context, so it spooled every frame whose answer was on its way.

**Fix.** The links last until the relay is closed, and it waits up to a second for those answers. A shared agent closes its gateways at the same time.

**Cost.** A stop takes a second longer while the server is down.

**Test.** `TestAStopWaitsForTheServersLastAnswers` in `internal/station`.
