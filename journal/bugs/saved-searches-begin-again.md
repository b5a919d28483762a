# Searches from savings began again without end

**Found** by a model that tested kept frames as real processes, and left it as a lead. It repeated on 8a898b7b in four runs of four.

**How it showed.** 600 meters with unknown counters each sent one frame, and six of them shared an address with 20 frames of a stranger. One or two of the 600 never came.

**Cause.** An address's 16 newest frames are searched in turns, and each stranger's took over 100,000 trials. The savings ran out before any was over, so all were dropped, and the next turn began them at zero.
The real frame behind them never got a paid search, and the address took all of the shard's savings for as long as its frames waited. Those runs had a restart, a split or a restore, but the staged test needs none.

**Fix.** The leader remembers how far each such search was paid for, and goes on from there. That place does not depend on what the unpaid step found, so the cap holds.
It is forgotten when a session at the address changes, or its counters have moved.

With the fix, five of six runs had all 600 within 10 minutes, and the sixth was ended after 8 with two to go. The strangers' searches must still be paid for first. Two runs without it still lacked a frame after 20 minutes.

**A second case,** found by reading and then staged. If a key was mended while the budget could not even pay for the nearest counter, the address got only an unpaid search, and the frame still counted as fully searched.
Such an address now joins the queue, and a put always lets its frames be searched anew.

**Cost.** A leader remembers up to 4,096 searches, in at most 2 MB. Nothing stored has changed.

**Tests.** `TestLongSearchesFromSavingsGoOnWhereTheyStopped` and `TestAFarFrameIsPaidForAgainIfItsKeyIsMendedWhileTheBudgetIsEmpty`.

That memory has since given way to [a cursor for each depth](flood-starves-a-far-frame.md). Both tests still hold.
