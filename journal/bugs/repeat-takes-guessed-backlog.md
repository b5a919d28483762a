# An erasure that is repeated with its time takes a returned meter's readings whose times are guesses

**Found** by a model, as a tester of the fixes for 0.7. It is what is left of [`accepted-loss-repeat-takes-returned`](accepted-loss-repeat-takes-returned.md), and is open.

**What it takes.** An erased meter returns and delivers. A loss is accepted, and its gateway reboots with a spool, as in a power cut. The operator repeats the erasure with the time in the admin log, as the manual says.

**How it showed.** In each of two runs, 18 of the returned meters' 30 spooled readings never came, and none of the others' 30 was missing. All came if the erasure was not repeated.

**Cause.** The admin log has the end of the call, which is later than the time of the erasure's marks. So the repeat makes new ones, with the session's present counter, and no delivered counter lies between that and the backlog. By a reading of the code, the repeat also takes such readings that had been delivered.

**What was tried.** Only reading. A session does not know when its last reading was heard. Taking a nearby time for the same erasure would let out readings from before a second one that the loss had undone.

**Test.** The tester's script is `TestFinds/repeat-takes-guessed-backlog` in `experiments/finds`.
