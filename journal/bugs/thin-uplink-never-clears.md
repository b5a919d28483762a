# Backlog never cleared on a thin uplink

**Found by** a model that tested the clients and the station agent on 94be405.

**How it showed.** At 16 to 32 kbit/s, 64 to 192 of 3,000 readings came in 90 s, and the agent changed node every few seconds.

**Cause.** A batch of 64 took longer to send than the 0.9 s after which a node counts as silent. Each acknowledged live report reset the patience that had grown.

**Fix.** Each link counts its recent answers. A message of backlog holds about 200 ms of that rate, and about 3 s of it may be in flight. Patience is unchanged, so failovers are as quick as before.
At 16 kbit/s, 1,608 readings came in 90 s, on one connection.

**Tests.** `TestBacklogIsSizedToTheUplink` in `client`.

**Cost.** A new link begins its backlog with messages of 4 reports, and grows them as answers come. Live reports are batched as before.
