# On very slow disks, verdicts came late and reports were not refused

**Found** by failing fault tests before 94be405 (T7). It is mended in part, and is still open.

**How it showed.** In the simulation of whole nodes, all three disks were given syncs of up to 1.5 s for 40 s. The slowest verdicts took 20 s, and with syncs of up to 2 s they took 26 s.

**Cause.** The feeds fall behind, so a leader stops applying. It then handed over to a follower that could not apply either, and that one handed back. Each election took several slow syncs.

**Fix.** A replica that puts off applying says that it would rather not lead. The slowest verdicts of six runs then took 13 s and 18 s.

Refusing reports while the leader's syncs average over 1 s was tried as well, and changed neither figure. No refusal can help a report that was acknowledged before the disks turned slow, since its verdict needs a commit.

**Why no fix exists.** A report is acknowledged, and from then on no disk finishes a sync for 10 s. In one history they all finish a moment later. In the other the leader loses power, and a clean copy reaches its successor, which delivers the reading.
At the deadline the two look the same. The first needs a verdict by then, such as `unrecoverable`. In the second, that verdict is on no disk, and its offset goes to a different one. So a verdict must be late or may be taken back, and late is chosen.

**Test.** `TestALeaderIsNotRelievedByOneThatCannotApplyEither`. `TestVerdictsComeInTimeThoughEveryDiskTurnsVerySlow` is an expected failure.
