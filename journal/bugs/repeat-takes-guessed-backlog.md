# An erasure that is repeated with its time takes a returned meter's readings whose times are guesses

**Found** by a model, as a tester of the fixes for 0.7. It was what was left of [`accepted-loss-repeat-takes-returned`](accepted-loss-repeat-takes-returned.md).

**What it takes.** An erased meter returns and delivers. A loss is accepted, and its gateway reboots with a spool, as in a power cut. The operator repeats the erasure with the time in the admin log, as the manual says.

**How it showed.** In each of two runs, 18 of the returned meters' 30 spooled readings never came, and none of the others' 30 was missing. All came if the erasure was not repeated.

**Cause.** The admin log has the end of the call, which is later than the time of the erasure's marks. So the repeat makes new ones, with the session's present counter, and no delivered counter lies between that and the backlog. The repeat also took such readings that had been delivered.

**Fix.** A shard takes a repeat for an erasure that it has had, if it has noted one of that meter no more than 30 s before the repeat's time, and has a mark as recent for each of its keys. The repeat's marks and its limit then spare guesses, which the first erasure's still judge.
Reports with sure times are erased up to the repeat's time, as before.

**What else was considered.** Taking the two for one erasure altogether would let out sure readings from before a second one that the loss had undone. Going by the meter's last reading needs its time, which a session does not have.

**Cost.** If a meter is erased, returns, delivers and is erased again within 30 s, and a loss undoes just the second erasure, the repeat spares the guesses from between the two that follow a reading.

**What is left** is `undone-erasure-takes-guessed-backlog`. A shard that has really lost the erasure has lost the return too, so nothing places a guess on either side. A shard that has been split since keeps no notes of erasures, and still withholds the guesses that it had delivered.

**Tests.** `TestARepeatedErasureTakesNoMoreGuessesThanTheFirst` in `internal/core/registry`, which has the expected failures, and `TestTheRepeatOfAnErasureThatWasCutShortTakesTheGuesses`. The tester's script is `TestFinds/repeat-takes-guessed-backlog` in `experiments/finds`.
