# One meter that had joined thousands of times stopped its home shard at each put

**Found** by a model, as tester. A meter asked to join once a minute for a week. The next put of its current session had not returned after 45 s, and other meters' readings were up to 12 s late.

**Cause.** The put names all of the meter's earlier sessions to its home shard, which read, sorted and wrote the whole roll once for each. `Unlist` and `Forget` did the same.

**Fix.** All three read and write a roll once for each run of one meter's references. In between they search a plain slice, which is still quadratic, but compares 16 bytes where it read and sorted packed rows. The rows come out as before, so no level is needed.

**Tests.** `TestAMeterThatKeepsJoiningHasItsRollReadOnce`, `TestARollThatIsWrittenOnceHasTheRowsOfOneThatIsWrittenEachTime`, and the script of this name.
