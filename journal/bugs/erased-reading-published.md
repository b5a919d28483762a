# A waiting MQTT forwarder published an erased meter's readings

**Found** by a tester, which was a model, while it tested the forwarders on 94be405.

**How it showed.** The broker had no subscriber, a meter was erased, and its readings were published 15 s later.

**Cause.** The forwarder kept readings in memory for as long as its target failed.

**Fix.** It [gives them back](unsent-listed-in-doubt.md) at each failure, and fetches them afresh.

It still keeps a refused reading behind which the broker has taken later ones, and those that wait behind its pace, for minutes in a backlog. It reads those again once they are 5 s old, as [the network server's forwarder](erased-reading-sent-to-server.md) does. So a backlog is read twice. A tester found that this slows it by 4% at a round trip of 60 ms to the cluster, and by 20% at 200 ms.

**Tests.** `TestAForwarderThatLosesItsBrokerGivesBackTheUnsentAndCanBeReplaced` and `TestAReadingThatIsErasedBehindThePaceIsNotPublished`.
