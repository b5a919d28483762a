# Copies that look alike referred each other without end

**Found** by a tester, which was a model, in seed 79101441 of `TestSingleFaults` on 9305bab2. It was not shown on real processes. The code was the same in ca0658d6.

**How it showed.** The run spun for over five minutes at one instant of simulated time, between a search worker and a leader on the same node. On a real node time passes, so it would cost CPU and room in the pool.

**Cause.** Several meters' frames had many bytes in common. A copy that resembles a finding, but is not explained by it, is referred to that meter's leader. If the leader does not know it either, it adds it to its pool as a new copy.
Placing that one followed the same links, and referred it or its neighbours again. A copy remembers only the last address that was asked, and a new copy none.

**Fix.** If a referral has brought the same bytes before, the new copy joins that one, and follows no other link. It still brings its senders.
Never referring a referred copy was rejected, since that is how a copy with a damaged address gets its verdict once its frame is rebuilt. That was not measured.

**What was left.** The earlier copy is found through the index, which misses it if later copies have taken every one of its bands. A random crowd of 12 look-alikes showed that, with the 152nd seed.
So a pool now also remembers, for up to 10 s, to which addresses it has passed on each copy that came by referral.

**Test.** `search.TestACopyThatResemblesAStrangersFrameIsNotReferredWithoutEnd` failed before the fix. The seed now passes in 6 s. `TestNoCrowdOfLookAlikesIsReferredWithoutEnd` has the crowds.
