# The network server got an erased meter's readings after an outage

**Found** by a tester, which was a model, while it tested the fixes of the clients and forwarders on fad90bec.

**How it showed.** A meter was erased while the server was down. The server came back 15 s later, and got all five of that meter's waiting readings.

**Cause.** A silent server ends no round, so [the fix for MQTT](erased-reading-published.md) never applied. Readings waited in memory for as long as the outage lasted, or their gateway was ignored.

**Fix.** A reading that has been in hand for 5 s is read again before its next try, and passed over if it is erased. It keeps its place in its gateway's queue meanwhile.
Ending the round was rejected: with many gateways most readings have been tried once, so each outage would put them in doubt.

**Cost.** During an outage, the readings that are being tried are read again every 5 to 6 s.

**What is left.** A reading can still go up to 5 s after its erasure. It also goes if the cluster cannot be asked within 3 s, or no longer has it, since it would otherwise hold up its gateway's readings of every shard. That breaks no promise, since an erasure does not reach what a consumer has already received.

**Test.** `TestAReadingThatIsErasedWhileItWaitsIsNotSent`.

**The end.** A reading no longer goes when its shard cannot be asked. All of that shard's readings are taken out of their gateways' queues, so that they hold up no others, and return in the feed's order once it answers.
To withhold only the aged ones was rejected: a meter's next reading would overtake them, and the server would drop them as too old.
A span of which only the start had expired also counted as unreadable whole, which hid the erasures in the rest. It is now halved. The test is `TestReadingsWaitInOrderWhileTheirShardCannotBeAskedAboutErasures`.
