# A lost broker listed thousands of unsent readings as in doubt

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** The broker stopped during a backlog. About 12,000 readings were listed, where at most 160 were unanswered. The forwarder still held them, so a replay published each twice.

**Cause.** A failure ended the subscription, whose last claim listed all that was in hand. The forwarder gave the unsent ones back only after the broker had returned.

**Fix.** A forwarder now works in rounds. At a failure it gives back the unsent readings first, has only the rest listed, and holds nothing while it waits. It never sends a listed reading.
The exception is a reading that the broker refused while it took later ones. That cannot be given back, so it is tried again before anything is listed.
If a shard is down and cannot hear of a release, the next round tells it before it takes that shard again.

Keeping the subscription open during the outage looked simpler. But it would fill each shard's window, and a takeover or a kill would then put 4,096 readings a shard in doubt.

**Test.** `TestAForwarderThatLosesItsBrokerGivesBackTheUnsentAndCanBeReplaced`, and the property test `TestARoundConfirmsOnlyTheDeliveredAndGivesBackOnlyTheUnsent`.
