# A link that had been too thin for a while never recovered

**Found** by a model that tested the core on 94be405.

**How it showed.** A link between two nodes was too thin for 12 s. Its reports were not acknowledged from then on, though the link had recovered.

**Cause.** A request is given up after 2 s, but stays in the link's queue. Once the queue was longer than that, every answer came too late, and the stations' repeats kept it so. Only a silent link had a detour.

**Fix.** Reports take the detour while a link's round trip is over 1 s, so the queue drains.

**Test.** `TestRequestsGoRoundAChokedLink`.
