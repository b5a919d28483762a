# What the simulation still forgives

**Problem.** A model compared the simulation's excuses with the promises, and found that several forgave more. A run could then pass while a promise was broken.

| excuse | now | still wider than the promise |
|---|---|---|
| The deadline, in overlapping faults | It stops only while some shard has too many of its own nodes in trouble. One long link or one disk with syncs of up to 1 s is no trouble. | It then stops for all shards, and a restarted node is in trouble until it is ready. |
| A replaced session | From level 5 on, the frames that an offline station holds are sent with their true wait, and are owed. | Far counters in `plain` frames or another profile, erased meters, and runs with a clock that is over a day wrong. |
| The fleet's rejoins | Kept frames are forgiven after 72 hours, and a replaced session's after its grace, only if they were not yet stored. Both are counted. | A kept `plain` frame is forgiven even if its keys came in time. |
| A tombstone | It closes unused counters only after an erasure, or a removal below level 5. | The erased meter's. |
| Three days of keeping | A tagged frame of a meter that was always registered rightly is forgiven only if its counter was not expected. | Suspended sessions, below level 6 or with little room. This found [a bug](bugs/leap-expires-suspended-frames.md) in those. |
| A counter that is used twice | One of its frames must give a reading, if the first was owed. | |

The narrower checks passed 623 new random runs, and an earlier form of them 373 more. Only about one run in a hundred has a cold session's backlog, so `-mix backlogs` makes those common.

[A later pass](runs/excuses-in-the-tests-0.7.md) took up the other excuses.

## Expected failures that hung on a seed

Each expected failure of both simulations was run on at least twelve other seeds, by adding to every seed.

| bug | before | now |
|---|---|---|
| `elections-restart-an-erasure` | It paused the nodes in turn, whether or not they led. An unrelated change hid the bug on its one seed. | It deposes whichever node leads, a second after it begins. That showed the bug on 150 seeds of 150, and the same run ends the erasure on quick disks. Finding the leader by its status was tried first, and missed on 3 to 6 seeds in 100. |
| `T7`, in `replica/simulation` | It missed on 3 seeds of 60, though each sync took 8 s. | It waits for a report that stays held, and showed the bug on all 60 with syncs of 6 s. With 1 s it must pass. On 200 seeds, the worst verdict took 9.3 s with syncs of 3 s, and 11.7 s with 4 s. |

The others showed their bugs every time. `slow-link-and-disk-miss-deadline`, `full-link-delays-commits` and `T9` now also fail if the harm is far beyond what is listed.
