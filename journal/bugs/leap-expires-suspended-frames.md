# A leap of the clock expires a suspended session's frames

**Who found it.** A model, when it took the simulation's excuse for suspended sessions away. One run of 374 failed.

**How it showed.** A session was suspended, its frames were kept, and all machines were then suspended for a week. The right key came, and the frames had expired. The manual says that they wait beyond 72 hours.

**The cause.** The leader begins their wait afresh once they are a day old, in a lap that it makes every six hours. The shard's clock counts the time for which its machines were suspended, so the first entry after such a leap expires the frames before any lap. A cluster that is stopped is not affected, since that clock then stands still.

**The fix.** From level 6, an entry that moves the clock by six hours or more first makes the addresses of suspended sessions and twins due, as keys that are owed a try. No frame expires until the leader has renewed theirs.

**What else was tried.** That holds the whole shard's frames, so other addresses' were tried past their time, and a split shard no longer gave what an unsplit one did. Holding in every shard mended that, and broke five tests of expiry and erasure. Other due addresses now wait for those renewals, for 3 s at most.

**The cost.** Such an entry makes a pass over the sessions if any frame waits.

**Its tests.** `TestASuspendedSessionsFramesOutlastALeapOfTheClock` in `internal/core/shard`, and `TestASuspendedSessionsFramesOutlastFourDays` in the simulation, whose random runs no longer forgive it.
