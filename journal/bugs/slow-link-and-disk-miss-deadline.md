# A failure missed the deadline on slow links beside a slow disk

**Found** by a model that tested the core on 03077ee7. **It is open,** and loses nothing.

**How it showed.** Round trips took 380 ms, and one node's syncs 950 ms. Another node was killed, and verdicts took up to 10.7 s, or 12.3 s just after a split.

**Cause.** A copy may have been held for 4 s when its leader fails. The vote, the term's first entry and the verdicts then each wait for a round trip and for up to two syncs, since one is usually under way.
In the simulation, with 400 ms and 1 s, the loss of the leader made 191 runs of 300 late, by up to 3.7 s.

**What was tried.**

- A leader put off the election that a returning node causes. With round trips of 190 ms and random outages, 8 runs of 300 were then late in place of 6. The node's return also took up to 11 s, which failed `TestSlowDisksBesideAnOutage`.
- The log paused for 550 ms after each slow sync, so that the next step might find it idle. 287 runs of 300 were then late, in place of 191.

**Test.** `TestVerdictsComeInTimeOverSlowLinksAndASlowDisk` is the expected failure, under `slow-link-and-disk-miss-deadline`.
