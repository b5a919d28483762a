# On a path with steady loss, the network server's spool grows without end

**Found** by a tester, which was a model, on ec14d8fc. Release 0.6 passes the script.

**How it showed.** A shared agent relays 2,000 frames a second over a wide path that loses 3% each way. It spools about 120 a second, and sends about 9 from the spool.
After 90 s the server lacked 3,836 frames that were over 20 s old, and the oldest had waited 89 s. Release 0.6 left none so long. At 1% the spool also grew, slowly. One station with 50 frames a second kept up at 5%, and fell behind at 10%.
A server drops a frame that comes after its meter's next, so once the wait passes the meters' interval, every frame that the path loses is lost to it. The cluster still has those readings.

**Promise.** docs/station.md: a frame that the server has not acknowledged is spooled and sent later. docs/shared-agent.md: the pace follows what the server has to spare.

**Cause.** `semtech.Throttle` takes each lost datagram for congestion, and cuts its rate to 0.7. So its rate depends on the share that is lost, and not on what is spooled, and all of a shared agent's gateways have one throttle.

**Fix.** The relay tells the throttle how many live frames were answered and missed. While no queue stands in the path, and at most a fifth are missed, the rate is at least 1.5 times the rate at which the spool fills.
Lost datagrams also filled the throttle's window for the 2 s until they were overdue. Near that floor, an answer now frees the places of all that left before it.

**Also tried.** To free those places at any rate made fifty agents lose 2.3% of their live frames at a busy server, where the test allows 2%.

**Cost.** A server that live frames alone overload, and whose queue is under 125 ms, looks like a lossy path. By arithmetic, the spool can then raise its loss to a fifth.
On a lossy path an outage's backlog still clears slowly, at about half the rate at which loss adds to it, and later frames wait behind it.

**Tests.** `TestABacklogGoesFasterThanSteadyLossFillsIt` and `TestHeavyLossOrAQueueStillSlowsABacklog`.

**Script.** `experiments/finds/testdata/edge/steady-loss-outgrows-servers-spool`.
