# A last `plain` frame that overtook its backlog waits, and is not lost

**Who found it.** A model found it in a simulated run with an outage, after 78bd2309, while it tested full disks.

**How it showed.** The fleet stopped just after the outage, and six clean frames were not delivered in the next 60 s. With 15 s more traffic, all were.

**The cause.** All six were `plain` frames with counters from 38 to 40, which came ahead of their stations' backlogs and were kept as `unconfirmed`. The backlogs set off no further look at them, and their meters sent nothing more.

**Why it breaks no promise.** Each report got its verdict, and promise 1 says that such a frame waits. The meter's next frame delivers it, and so does a silence of 16 hours, well within the 72 for which it is kept. We changed no code, and docs/risk.md now names the case.

**The tests.** `shard.TestAFrameThatCameAheadOfItsBacklogIsNotForgotten` has the next frame, and `shard.TestALastFrameThatCameAheadOfItsBacklogIsDelivered` has the silence, with elections.
