# A crash loop voided a node's mark

**Found** by a model that tested replication on a6eb697c. The fix of [nine restarts](nine-restarts-void-a-mark.md) had left it.

**How it showed.** Three or more processes of one node ended, each before it had caught up. Another node was lost, and the shards waited for it, though no machine had rebooted.

**Cause.** A mark was proven only by catching up. Every life since then needed its name in the mark, which lists six, and in the rosters, which list eight for all nodes.

**Fix.** A new process that hears a leader's roster, with every life since the proof and none from elsewhere, moves the proof up to its last earlier life. That roster is all that a rebooted witness would ever be told, so no witness is trusted further than before.
A full mark also keeps the lives that its roster names, and drops those that ended without a word. No format changes.

One name for a whole line of lives would have been simpler, but would no longer catch a machine whose memory was restored. Moving the proof to the present life would have taken the first mark from a split's children one restart sooner.

**Tests.** `TestANodeStandsInAfterACrashLoop` and `TestAMarkOutlastsLivesThatNeverCaughtUp`. If a roster with a nameless life may move the proof, `TestACrashLoopProvesNoOldMark` and `TestRandomCrashLoops` lose readings.
With the rule as built, 10,000 new seeds of the last passed, as did 30,000 of `TestRandomMoves` and every sequence of four moves.

**What is left.** A process may be admitted, and end within the round trip in which its first answer would have come. Several such in a row still void the mark (`TestANodeStandsInAfterLivesThatHeardNobody`, an expected failure).

**What was tried for that.** A candidate admitted a life only once that had echoed the candidate's own boot. That ends the staged wait, but only because those lives hear nothing at all.
A real one can hear a heartbeat that was already on its way. It echoes that and is admitted, but a heartbeat has no roster. `TestANodeStandsInAfterLivesThatHeardOnlyHeartbeats` waits with the echo as it does without.

It was also measured in the replicas' simulation, with no message dropped. One node had nine short lives, 3 to 4 s apart, and returned as another was lost. The table counts the seeds, of 200, in which the group then waited for over 10 s.

| round trip | length of a life | as built | with the echo |
|---|---|---|---|
| 50 ms | up to 50 ms | 147 | 69 |
| 400 ms | up to 400 ms | 46 | 48 |
| 400 ms | 380 ms | 28 | 37 |
| 400 ms | 600 ms | 0 | 0 |

So the echo was left out: it changes whom an election admits, only halves the waits on short links, and does not help on long ones. A fix needs a sign that the life has heard a leader's roster.

Nothing showed it to be unsafe. It only narrows whom a candidate admits, and 94be405 sends the same echo. It passed about 7,000 new seeds of random faults, moves and crash loops, and the limits of `TestFailover`.
In 300 runs of `TestLeaderRebootsAtOnceOnLongRoundTrips`, the slowest verdict took 7.6 s in place of 7.5. It never ran on real processes.

With the echo, the usual 300 seeds missed the planted bug "vote before catching up". That was chance: of 3,000 seeds, 38 catch it as built and 32 with the echo, whose first is 356. At that rate, 300 seeds miss it after about one in 30 changes that give every seed another run.
