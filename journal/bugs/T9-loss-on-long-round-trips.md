# Groups change leaders on long round trips with much loss (T9)

**Found** by a model that tested failover before 94be405. **This bug is open.**

**How it shows.** Three real nodes were joined by a relay of IP packets, with round trips of 300 ms and 10% loss each way. Each row is one run of about a minute. Nothing was lost or repeated, and the backlogs cleared within 5 s of the mending.

| TCP | shards | reports offered a second | acknowledged | elections |
|---|---|---|---|---|
| BBR or Reno | 48 | 0 | | 0 |
| BBR | 6 | 100 | all | 0 |
| BBR | 48 | 3,000 | 31% | 0 |
| Reno | 48 | 3,000 | **none** | **4** |

The simulation of whole nodes models the waits for lost packets, but not the smaller window. There 41 of 100 runs of a minute changed a leader, and none had a late verdict.

**Cause.** By the usual formula, Reno carries about 18 KB a second on such a link. Heartbeats share that connection with reports, and a packet that is lost several times holds up both. A follower then sees what it would if the leader had died.

**What was tried.** With 5 s in place of 2 before a peer is given up or redialled, 36 of 100 simulated runs still changed a leader. It would also use up the time that a real failover has, so it was left out.

**Test.** `TestLeadersOutlastLossOnLongRoundTrips`, an expected failure. Its runs must still pass the audit.
