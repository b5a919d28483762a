# A leap of the clock expires a suspended session's frames

**Who found it.** A model, when it took the simulation's excuse for suspended sessions away. One run of 374 failed.

**How it showed.** A session was suspended, its frames were kept, and all machines were then suspended for a week. The right key came, and the frames had expired. The manual says that they wait beyond 72 hours.

**The cause.** The leader begins their wait afresh once they are a day old, in a lap that it makes every six hours. The shard's clock counts the time for which its machines were suspended, so the first entry after such a leap expires the frames before any lap. A cluster that is stopped is not affected, since that clock then stands still.

**The fix.** None yet. Expiry would have to pass over the addresses whose sessions wait for a decision, which is a new rule of the shard.

**Its test.** `TestASuspendedSessionsFramesOutlastFourDays` in the simulation is an expected failure. It showed the bug on each of 36 seeds, and four days in leaps of twelve hours lose nothing.
