# A frozen forwarder posted an erased meter's reading

**Found** by a tester, which was a model, in [a check of the HTTP forwarder](../runs/check-of-http-evidence-and-retries.md).

**Cause.** A reading is [read again once it is 5 s old](erased-reading-published.md), and that had two gaps. Its age counted from when the process took it from its socket, so what had lain there during a freeze looked new. And nothing looked at it again between that check and the request.
The first gap was in the forwarders for MQTT and the network server too.

| option | finding |
|---|---|
| Fence it, as for MQTT | An HTTP server has no session that a successor could end. Nor need there be a successor |
| End the round after a freeze | A forwarder that was cut off cannot tell that from an outage, so each outage would end a round |
| Go by each reading's time alone | Every backlog would be read twice |
| **Distrust what follows a stall** | Chosen |

**Fix.** After 5 s without a batch from a shard, its next 4,096 readings are read again, unless they were heard in the last 2 s. The cluster sends no more ahead. A request's body also asks again before it gives its last bytes, without which no signature holds. Ages now include a machine's sleep.

**Cost.** After such a stall, up to 4,096 late readings of each shard are read twice. So are a quiet shard's live ones, if the forwarder's clock is behind the nodes' or over 2 s ahead.

**What is left.** A process that freezes between that last check and its write has the request in flight, as if the network held it. Its signed time is from before the check, which bounds that at the receiver.

**Tests.** `TestAFrozenForwarderPostsNothingThatWasErasedMeanwhile` and `TestABatchThatWasHeldUpInItsSendIsCheckedForErasureAgain`. Before the fix they posted 105 and 2 erased readings. To trust what was heard in the last 5 s still posted 34 in the first.
