# A frame whose keys came in time expired before it was tried

**Found** by a model that reviewed the design of 94be405, and staged it on the shard's test rig.

**How it showed.** The keys came a minute before the 72 hours were over, while the leader was busy with other addresses. The frame expired.

**Cause.** Expiry looked only at the clock.

**Fix.** At level 4, no frame expires while any address is due, for up to two hours more. The state does not know the frames' addresses, so it cannot hold just those that are owed.
Holding only for addresses that a put made due would have missed the far searches and pauses that follow from one. Six hours would have set off the alert for expiring frames in every busy shard, where some address is always due.

**Cost.** A busy shard keeps frames for 74 hours, and so needs 3% more room. A leader that is over two hours behind still loses them.

**Test.** `TestAFrameDoesNotExpireWhileItsAddressIsDue`.

**Open, as `kept-frame-expires-while-due`.** `shard.TestAFrameWhoseKeysCameInTimeOutwaitsALeaderThatIsHoursBehind` is the expected failure for a leader that is so far behind.
