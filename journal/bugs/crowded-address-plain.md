# Crowded addresses overdrew `plain`'s buckets, and small shards believed nothing there

**Found** by a model that reviewed [the fix of the cap](bursts-pass-the-cap.md), by arithmetic and in unit tests. 94be405 has the first, and that fix made the second.

**How it showed.** One failure at an address with 1,024 meters could leave each of a shard's buckets 896 trials in debt, which the cap's sum left out. With 384 shards, no `plain` frame was believed at an address with 41 meters.

**Cause.** A frame staked one trial for each meter at its address, up to 64. That is too much where few of them expect its counter, and too little where all do.

**Fix.** A frame stakes what its failure would be charged: one trial for each guess that has grounds. A kept frame that matches counts the guesses that it would have had by failing, so that the stake does not depend on the match.
A shard's buckets may owe one opening balance between them. The sum now has that credit, three times over for two restores, and the candidates' share falls from 60% to 58% to pay for it. Nothing stored has changed.

To allow no debt at all would have lost readings that are delivered today, such as the first frames of 1,024 new meters at one address. So the test that asked for none now asks for no more than the sum has.

**Cost.** In `sim score` on a storm of 100,000 random readings with `--noise 0.1`, `full` recovers 23,007 in place of 23,009, and `lean` 21,324 in place of 21,325.
A kept `plain` frame that matches takes up to twice the work at a shared address. In a small shard, one failure at a crowded address can now empty a bucket, as it always could in a large one.

**Tests.** `verify.TestFailuresAtACrowdedAddressRiskNoMoreThanTheSumAllows`, `verify.TestACrowdsFrameIsBelievedJustWhenItsFailureWouldBeCharged` and `hosted.TestTheCapHoldsWithAnyNumberOfShards`.

**Open, as `crowded-address-stops-plain`.** A frame is still not believed if more meters expect its counter than twice the opening balance, which makes 160 with 384 shards.
A real frame looks the same as a foreign one whose MIC matches by chance. So any rule that delivers the frames of *n* such meters risks *n* trials on each foreign frame, even if it believes a few meters at a time.
For 1,024 meters in each of 1,024 shards, that is 0.00024, and 0.00073 with two restores. The cap could cover that only by giving up nearly all of repair's share. One credit for the whole cluster would need shards to agree on each frame, and was not tried.
`verify.TestASmallShardBelievesPlainFramesAtACrowdedAddress` is the expected failure.

**It also shows with few shards.** A tester, which was a model, sent one stranger's frame to an address with 1,000 meters in step, in a cluster of 3 shards. None of their next 2,000 frames was delivered in 70 s, though before this fix all were, in pairs.
The failure overdraws one bucket by 360 trials, which leaves a credit of 280, and a pair needs 360 for its own bucket. With full buckets that takes over 960 meters.
We tried a credit of 768 trials in place of 640, which is what two buckets need for 1,024 meters. The pair was then believed, but the cap's sum came to 0.0010003 with 1,024 shards and two restores, so the credit stays. A larger credit for small clusters alone [did more harm, and was undone](crowd-debt-stops-whole-shard.md).
To undo the fix would put all overdrafts outside the sum again. `verify.TestACrowdsPairsAreBelievedAfterAStrangersFrame` is this case's expected failure.

**Fixed at level 5.** [Such a crowd is refused](../crowded-addresses.md), also when meters return and when the upgrade is made final. Smaller ones are paid for by all the buckets together, and no bucket is overdrawn.
