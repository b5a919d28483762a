# On a path with steady loss, the network server's spool grows without end

**Found** by a tester, which was a model, on ec14d8fc. Release 0.6 passes the script.

**How it shows.** A shared agent relays 2,000 frames a second over a wide path that loses 3% each way. It spools about 120 a second, and sends about 9 from the spool.
After 90 s the server lacked 3,836 frames that were over 20 s old, and the oldest had waited 89 s. Release 0.6 left none so long. At 1% the spool also grew, slowly. One station with 50 frames a second kept up at 5%, and fell behind at 10%.
A server drops a frame that comes after its meter's next, so once the wait passes the meters' interval, every frame that the path loses is lost to it. The cluster still has those readings.

**Promise.** docs/station.md: a frame that the server has not acknowledged is spooled and sent later. docs/shared-agent.md: the pace follows what the server has to spare.

**Cause.** `semtech.Throttle` takes each lost datagram for congestion, and cuts its rate to 0.7. So its rate depends on the share that is lost, and not on what is spooled, and all of a shared agent's gateways have one throttle.

**Right behaviour.** While answers are prompt, the spool is sent at least as fast as it fills.

**Script.** `experiments/finds/testdata/edge/steady-loss-outgrows-servers-spool`.
