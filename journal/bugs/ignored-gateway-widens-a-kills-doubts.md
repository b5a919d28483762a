# Beside an ignored gateway, a kill leaves seconds of all readings in doubt

**Found** by a tester, which was a model, on 3ce3a694.

**How it shows.** The network server ignores one gateway, and `forward network-server` is killed with no backlog. That left 3.6 to 3.8 s of another gateway's readings in doubt. If the server answers both, it left 0.1 s.

**Promise.** docs/forward.md, "Readings in doubt": a kill leaves about 0.2 to 0.5 s of traffic.

**Cause.** A reading that is set aside or late holds up its shard's confirmations for `blockedFor`, which is 5 s, or for 2,048 readings.

**Tried.** With `blockedFor` at 400 ms, the script's kill left 0.3 s in doubt. Beside a waiting shard, the slowest reading then took 0.5 s, against 0.3 s. Both are single runs on loopback.
It was not kept. No shard is read while a round ends, which takes several round trips to the cluster and up to 200 ms for the server's answers. One ignored gateway would bring that pause twelve times as often, at the expense of meters' answers. That was not measured on a slow link or under load.

**It is open.** The manual gives the bound. A fix with no such pause needs a way to confirm past a reading and list it as in doubt, without ending the stream.

**Test.** `TestALateReadingHoldsUpConfirmationsForHalfASecondAtMost` is expected to fail.

**Script.** `experiments/finds/testdata/edge/ignored-gateway-widens-a-kills-doubts`.
