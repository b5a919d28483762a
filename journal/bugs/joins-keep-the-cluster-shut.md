# In a fleet that went on joining, no round of `sync` satisfied `cluster recovered`

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** Each round stored all 300 meters, and the command said that the cluster had 303 sessions and had been given 301. Only `--force` opened it.

**The cause.** It compared a round's count with the sessions that the cluster had by then, and the puts of joins were never counted.

**The fix.** That of `overlapping-imports-open-the-cluster.md`. Every put counts, for just its own sessions.

**What remains.** A session is noted a moment after it is stored, so the command can refuse for a join that is under way. Run it again.

**The test.** `TestAShutClusterKnowsWhichSessionsHaveBeenPutAgain`, and the script of this name.
