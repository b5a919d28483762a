# A second erasure knows no address

**This is an open lead, with no test of its own.** At 81045a95, `TestFiveReplicas/overlapping` fails with seed 3: an erased meter's kept frame is delivered once the meter is imported again. Any later commit draws another run from that seed.

A station heard the frame before the meter's first erasure, and the cluster took it only after some 55 simulated days, on nodes whose clocks disagreed. It was dated 8.3 days after the only mark at its address, so the first erasure rightly left it. The operator then erased the meter three more times, and none of those left a mark there.

By reading, a meter that has been erased has no sessions that could name its addresses, as in `removal-hides-reports-from-erasure`. The simulation's model expects any erasure to cover what was dated before it. We have not confirmed that cause, why the frame was dated so late, or that release 0.7 does the same.
