# A shard with no leader delayed a takeover by 10 s

**Found** by a model, which read the code. A test on a fake clock confirmed it.

**Cause.** A forwarder's start asks whether its name is known, and then registers. Each call waited 5 s for a shard that had no leader.

**Fix.** The first is answered as soon as one shard knows the name. A partial registration waits half a second for the rest, unless some shard lacks the name.

**Cost.** A shard that is only slow is left out too, and joins in when it answers.

**What is left.** A distant MQTT broker still makes a takeover late, which is listed as `mqtt-takeover-awaits-its-test`. [The ways round that](../standbys.md#mqtts-extra-second) would lose readings or cut off the active forwarder, and none was tried again.

**Test.** `TestAShardWithNoLeaderHoldsUpNoTakeover`. No real cluster was timed.
