# One waiting shard stops `forward network-server` for 10 s in every 15, in all shards

**Found** by a tester, which was a model, on ec14d8fc. Release 0.6 passes the script.

**How it showed.** Two of five nodes are down, so three of ten shards wait. One station's uplink fails for 12 s, once. From 20 to 60 s later, 523 of another station's 705 readings in the sound shards took over 1 s to reach the server, which is too late for an answer.
54 took over 10 s, and so stayed in doubt. Without that one outage the slowest took 0.2 s.

**Promise.** A shard that waits holds up no other (`Subscription.Abandon`), and the forwarder sends a frame as soon as a majority has its reading (docs/forward.md).

**Cause.** A late reading ends a round. `Subscription.stop` then waits 5 s to give back the waiting shard, and `Subscriber.end` waits 5 s more for the same. No shard is read meanwhile.
That pause makes some readings late, which end the next round, so it goes on for as long as the shard waits. By the code, each round of an MQTT or HTTP forwarder ends with the same pause.

**Fix.** When the next round follows at once, `Run` is cancelled with `ErrRunAgain` and waits 100 ms, and `Subscriber.turnOver` waits 150 ms. The next `Run` already tells each shard what it missed before it reads there.
If any shard has not answered, readings are settled only with their shard's next batch, which shows that the name is still this forwarder's.

**Cost.** While a shard waits, each round ends with a pause of a quarter of a second. The slowest of 706 readings took 0.3 s. A round that a failed target ends still waits 10 s for such a shard, once, since nothing may follow it for long.

**Tests.** `TestLateReadingsStopNoShardWhileAnotherWaits` and `TestARunThatTheNextFollowsDoesNotWaitForAShard`.

**Script.** `experiments/finds/testdata/edge/waiting-shard-stalls-all-forwarding`.
