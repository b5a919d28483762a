# After an election, the review of kept frames held up late keys

**Who found it.** A tester, which was a model, found it on real processes of e7e23713, while it tested kept frames.

**How it showed.** One shard kept 10.5M frames, and the nodes were restarted in turn. Then 50 meters sent two frames each and got their keys. None was delivered within 120 s. With no restart, all came in 1.1 s.

**The cause.** [A new leader reviews the kept frames](election-loses-unpaid-searches.md), and the review goes first whenever a second has passed. The pause after each retry grows with the frames, and is over a second from 9.5M on. So the review took every turn.

**The fix.** No pause follows a step of the review, so the addresses that are due get a turn before its next step.

**The test.** `leader.TestDueAddressesGetATurnBetweenTwoOfAReview`. The tester's script, which takes 6 minutes and 5 GB, was not run again with the fix.
