# A failover across sites sometimes takes over 2 s

**Found** by CI. With five replicas and 80 ms between sites, `TestThreeSites` waited 2,470 ms for a node that was cut off, and then 2,127 ms for a mute site. The machine was idle.

**How it was traced.** A build that logged every silence, verdict, pre-vote and claim took the test's five outages six times over, in two clusters at once on six cores of a busy machine. The test told the story of each outage's slowest report.
Three of 60 failovers took over 2 s, all by the first cause below. The others had left so little room that any mishap would do. All the causes are in the code of release 0.6 too, which was not measured.

| cause | cost | change |
|---|---|---|
| **A link that came back taught patience.** After an outage, the old connection's last bytes or the first of the two new connections counted as the peer's answer. The wait for the rest, up to 0.67 s, then counted as its pace | For 5 to 10 s the peer was lost only after up to 1.7 s. A node that was cut off then kept its stations, and refused their reports | A silence in which a connection was replaced is no part of a pace |
| **Raft repeats a probe with every heartbeat,** with up to 256 KB of entries. On a new connection the copies delayed the answer that would have ended them | After a cut link healed, a receipt took up to 2,076 ms | A probe of over 16 KB is repeated without its entries |
| A station sent only a second's reports at once | Its oldest waited another round trip, of 270 ms | It sends up to 2 s of what it brings from a failed node |
| Leaders went on sharing out the shards during a failover | Reports that had waited for one election waited for another | They hold still while a peer has been silent for under 2 s |
| A deaf leader stepped down after 800 ms, and its heartbeats kept its followers until then | 350 ms | Among five it waits 450 ms, if three fell silent together |
| A follower that missed the leader late answered only the last pre-vote, if that was under 200 ms old | A rival gave way to one that then waited for its next turn, for up to 300 ms | It keeps each voter's, for 600 ms among five |
| A node told a peer that it was lost only with its next ping | Up to 100 ms for a mute site | It does so at the next pulse |
| A standby that was dialled after the fault was never told which nodes were lost | The station waited out the whole 0.9 s | A new stream is told |
| Two nodes that returned a moment apart caused two elections in a row | A return took up to 1.8 s | Among five, a leader serves for a second first, if three trusted voters are there |

A replica among five also asks for no votes while its node has lost most voters. Once a deaf leader steps down sooner, the survivors do not yet know that its site is deaf, and would give way to it for 600 ms.

## Before and after

These are the median and the longest failover in ms, of 12 outages of each kind before and 24 after. The machine's load was 55 to 100 on 32 cores. No change was measured alone, but for the empty probes.

| the site | before | after |
|---|---|---|
| loses power | 1,520 and 1,637 | 1,190 and 1,392 |
| is cut off | 1,580 and 2,535 | 1,290 and 1,649 |
| is mute | 1,630 and 1,854 | 1,370 and 1,682 |
| is deaf | 1,630 and 1,851 | 1,310 and 1,634 |
| is parted from one other | 980 and 1,426 | 940 and 1,252 |
| returns, after any of those | 830 and 1,991 | 790 and 2,197 |

With the empty probes, 14 returns of a parted site took at most 1,033 ms. The 2,197 ms failed the test, and the next longest return took 1,439.
A station had moved to a node that had just restarted. That node's links were full of what it had missed, so it heard of the new leaders late, and its reports then met the second election.
A returning node now leaves stations to the others until it has caught up, for up to 2 s. The 24 returns of a site without power that followed took at most 1,558 ms, and their failovers 1,636 ms, mostly beside the simulations on the same cores. That is too few to show that so rare a case is gone.

With that change, seed 4 of `TestAColdSessionDeliversItsBacklogWhateverBecomesOfItsShard` leapt a week just before two handovers, and its sessions never went cold. [The test was wrong](../runs/check-of-a-returning-node-0.7.md), and now waits for the usual leaders before each leap.

## Why it is safe

No rule for granting a vote, counting one or committing has changed. A leader may step down at any time, and a replica may campaign as late as it likes. A pre-vote that is answered later is one that the network delayed,
and it is still dropped if its sender has restarted since. An empty probe is a message that Raft sends itself, and its answer vouches only for the entry that it names.
A member whose election is put off stays suspect meanwhile, as if it had started a second later. Verdicts on peers only ever affect timing.

## What failed

- The first empty probes also went to blank replicas, whose answers for index 0 a leader ignores. The simulation showed a new member that never caught up.
- To serve before a second election made an old gap likelier. A snapshot outlasts the term in which it began, and the next term's leader did not count its receiver as needing one. So if two more nodes were lost, commits waited 1.5 s for the skip, and not 0.4 s.
  `TestTwoGapsAtOnceLoseNothing` showed that in 9 of 200 seeds. The stream now counts, and `TestAFollowerWhoseSnapshotOutlastsATermSoonSkips` fails without that.
- A replica that had granted a pre-vote put off its own campaign by a turn. The simulation showed no gain, and real runs about 45 ms, so it was left out.

## Tests

These fail without their changes: `TestAFailoverIsAsQuickSoonAfterAnOutageThatEndsByHalves`, `TestNoShardIsHandedOverDuringAFailover`, `TestAFollowerThatIsSlowToAnswerIsNotSentItsBacklogWithEveryHeartbeat`,
`TestAllThatGathersInAFailoverGoesAtOnce`, `TestAmongFiveALostSiteIsSoonReplaced` and `TestAmongFiveTheLeaderServesBetweenTheElectionsForTwoReturns`.
`TestAPeerIsToldAtTheNextPulseThatItIsLost` and `TestAStandbyIsNoLoadButHearsTheNews` cover two more, and `TestANodeThatReturnsLeavesStationsToOthersWhileItCatchesUp` the last.

`short-cut-slows-next-failover` stays, since a cut of under 2 s replaces no connection.
