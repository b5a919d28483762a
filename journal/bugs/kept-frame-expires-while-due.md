# A frame whose keys came in time expired before it was tried

**Found** by a model that reviewed the design of 94be405, and staged it on the shard's test rig.

**How it showed.** The keys came a minute before the 72 hours were over, while the leader was busy with other addresses. The frame expired.

**Cause.** Expiry looked only at the clock.

**Fix.** At level 4, no frame expires while any address is due, for up to two hours more. The state does not know the frames' addresses, so it cannot hold just those that are owed.
Holding only for addresses that a put made due would have missed the far searches and pauses that follow from one. Six hours would have set off the alert for expiring frames in every busy shard, where some address is always due.

**Cost.** A busy shard keeps frames for 74 hours, and so needs 3% more room.

**Test.** `TestAFrameDoesNotExpireWhileItsAddressIsDue`.

## A leader that is over two hours behind

Such a leader still lost the frame, which was listed as `kept-frame-expires-while-due`.

**Fix.** At level 4, a due address whose sessions have changed carries the hour of the change. While the oldest such hour lies over two hours back, frames age only up to it. So do the counters that are open to them.
The hour passes on to the work that a try calls for, such as a far search, up to 15 times. Without that limit, a bad block or a stranger's frames at the address would stop all expiry for good.

A first version also passed it on to the looks at silent meters, and left the held frames until the next entry. `TestSplitShardsGiveWhatAnUnsplitOneGives` then showed a frame that outlived a leap of the clock in one family only.

**Cost.** While a leader is that far behind, its shard's kept frames give back no room, and an erased meter's stay on disk as much longer. New ones may then be refused, and wait in their stations' spools.

**Tests.** `shard.TestAFrameWhoseKeysCameInTimeOutwaitsALeaderThatIsHoursBehind`, `kept.TestKeysStayOwedATryAcrossARestartAndASplit` and `kept.TestAnAddressThatIsAlwaysDueHoldsFramesForSixteenTries`.
