# An election lost the queue of unpaid searches

**Found** by a model that read the code of [L2's fix](L2-lone-far-frame.md). A staged test confirmed it on 001dc447.

**How it showed.** A lone frame with a far counter waited for the budget to save. After an election it never came, unless its meter fell silent for eight hours. A split's children have new leaders too.
The same happened if the queue was full, or if 16 newer unverified frames of one station waited at the address.

**Cause.** The queue is only in the leader's memory, and a search from savings always took the newest 16 frames.

**Fix.** Ten seconds into its term, a leader begins to read all the frames that wait, 4,096 a second, and queues each address that has a meter and an intact frame with a tag. It does so again after its queue was full, or a bad block was mended.
Frames that match nothing are queued just like the others, so the cap holds. A frame whose paid search has gone all the way is passed over in its address's next turn, and an address with frames left out joins the queue again. No level is needed.

Rebuilt frames are left out of that review. Nearly all that have waited in vain are wrong, and searching them would take the whole surplus for days after each election. No promise covers a damaged frame.

**A bug on the way.** A tester, which was a model, wrote a script for this on e7e23713. From ten million frames in a shard on, the pause after a Retry is over a second, so the review took every turn, and late keys delivered nothing until it ended.
No pause follows a review now (`leader.TestDueAddressesGetATurnBetweenTwoOfAReview`).

**Cost.** A new leader reads its kept frames once more, and spends surplus on those that its predecessor had searched. It remembers up to 65,536 frames, in about 2 MB.

**Tests.** `TestAnUnpaidSearchOutlastsAnElectionAndAFullQueue` and `TestAnUnpaidSearchIsMadeAgainBehindManyNewerFrames`.

**A rebuilt frame is only delayed by that.** `TestARebuiltFrameGetsItsSavedUpSearchAfterAnElection` passed with no change: a meter that falls silent has its address queued, and one that sends on brings its counter to the frame.
