# A forwarder that is stopping for one gateway's queue holds up every other gateway's readings

**Found** by a tester, which was a model. Release 0.6 has no such queue, and passes the script.

**How it showed.** One gateway heard 4,000 readings in 8 s, and the active `forward network-server --standby` then got SIGTERM. Its stop took 26 s, while its standby waited.
Another gateway's live readings waited for up to 33 s, and about 350 of them were late and stayed in doubt. After SIGKILL none was late. A full queue of 65,536 readings should take 11 minutes.

**Promise.** docs/forward.md: readings are set aside so that they hold up no others, and SIGTERM puts in doubt only those that the target had not answered and the unsent ones before them.

**Cause.** `Subscriber.Run` ends its last round, and `finishQueue` then sends the queue while no shard is read. `Post.vacate` comes only afterwards, so no standby takes over. A successor that is started without `--standby` does, but the queue is then left unsent.

**Script.** `experiments/finds/testdata/clients4/stop-for-a-queue-stalls-all-forwarding`.

**Fix.** After the signal the forwarder goes on as usual for as long as its queue shrinks, and only then begins to stop (`netserver.outlastQueue`). To let the standby take over at once was rejected: either the queue stays unsent, or both send in one gateway's name, and a server may acknowledge and drop what exceeds its pace.

A tester (a model) then had a gateway stay at nine tenths of its pace. The queue shrank so slowly that the stop outlasted systemd's 90 s, and left 1,775 readings for a replay. So the forwarder now goes on only while the queue is on course to end within 80 s. A first version went by the queue's lowest point and allowed 45 s. Another model showed on a fake clock that a queue which dips and then grows outlasted the kill with that, and that a long one of a quiet gateway stalled the others for nothing.

**What is left.** If the gateway is still beyond its pace at the signal, the queue does not shrink. After 5 s the forwarder then reads no more and sends the queue, as before, which takes 10 s for each 1,000 readings at the default rate. That is [stop-for-a-growing-queue-stalls-forwarding](stop-for-a-growing-queue-stalls-forwarding.md).

**Tests.** `netserver.TestAStopBeginsOnceTheQueueIsSentOrNoLongerShrinks` and `forward.TestAStopForOneGatewaysQueueHoldsUpNoOther`.
