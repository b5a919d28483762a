# Beside an ignored gateway, a kill leaves seconds of all readings in doubt

**Found** by a tester, which was a model, on 3ce3a694.

**How it shows.** The network server ignores one gateway, and `forward network-server` is killed with no backlog. That left 3.6 to 3.8 s of another gateway's readings in doubt. If the server answers both, it left 0.1 s.

**Promise.** docs/forward.md, "Readings in doubt": a kill leaves about 0.2 to 0.5 s of traffic.

**Cause.** A reading that is set aside or late holds up its shard's confirmations for `blockedFor`, which is 5 s, or for 2,048 readings.

**Tried.** With `blockedFor` at 400 ms, the script's kill left 0.3 s in doubt. Beside a waiting shard, the slowest reading then took 0.5 s, against 0.3 s. Both are single runs on loopback.
It was not kept. No shard is read while a round ends, which takes several round trips to the cluster and up to 200 ms for the server's answers. One ignored gateway would bring that pause twelve times as often, at the expense of meters' answers. That was not measured on a slow link or under load.

**Fix.** A new call, `Doubt`, lists a holder's readings before an offset while its stream goes on. After 250 ms the forwarder has it list the batches in which nothing is under way, and settles those readings that have arrived. No shard pauses for that. The script's kill then left 0.1 s in doubt.
`Confirm` with `began` could have listed them too, but no later holder fences it, and below level 5 it would have confirmed them unlisted.

**What remains.** The round still ends after 5 s instead, below level 6 and for a target that discards repeats. That is listed as `doubts-hold-up-confirmations`, and `TestBelowLevelSixADoubtHoldsUpConfirmationsForHalfASecondAtMost` is expected to fail.

For a while the round also lasted 5 s in a shard whose queue had grown, which was listed as `queue-holds-up-confirmations`. That went with [the limit on queues](gateways-queue-widens-a-kills-doubts.md) that had caused it, in 509033bf.

**Cost.** While readings fall into doubt, their shard takes up to eight more commits a second.

**Tests.** `TestALateReadingHoldsUpConfirmationsForHalfASecondAtMost`, `TestNothingIsConfirmedThatMayHaveBeenListed` and `TestAListedReadingStaysInDoubtWhenItsStreamBreaks` in `forward`, `consumers.TestASubscriptionSendsNothingTwiceAndForgetsNothing`, and `TestFinds/ignored-gateway-widens-a-kills-doubts`.
