# Beside an ignored gateway, a kill leaves seconds of all readings in doubt

**Found** by a tester, which was a model, on 3ce3a694.

**How it shows.** The network server ignores one gateway, and `forward network-server` is killed with no backlog. That left 3.6 to 3.8 s of another gateway's readings in doubt. If the server answers both, it left 0.1 s.

**Promise.** docs/forward.md, "Readings in doubt": a kill leaves about 0.2 to 0.5 s of traffic.

**Cause.** A reading that is set aside or late holds up its shard's confirmations for `blockedFor`, which is 5 s, or for 2,048 readings.

**Right behaviour.** The manual gives that bound too, or such rounds end sooner.

**Script.** `experiments/finds/testdata/edge/ignored-gateway-widens-a-kills-doubts`.
