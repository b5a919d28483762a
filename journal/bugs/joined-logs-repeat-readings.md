# An accepted loss that joined two survivors' logs delivered its last readings twice

**Found** by a model that ran `TestAnAcceptedLossJoinsTheSurvivorsLogs` on more seeds: 4 of 12 had up to five duplicates. Its one default seed passed. The fix for [accepted-loss-reuses-offsets](accepted-loss-reuses-offsets.md) caused it.

**Cause.** Entries are proposed anew if enough voters may have replaced them, and a survivor whose log agrees does not count towards that. But a survivor with a gap greets with the last entry before it. So it counted, though those very entries had just been fetched from it.

**Fix.** A source that has shown this replica's last entry in its reply has not replaced it.

**Test.** That test, which now runs four seeds by default. It fails at the second without the fix.
