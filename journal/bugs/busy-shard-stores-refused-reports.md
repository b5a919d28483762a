# A busy shard stored reports that had been refused

**Found** by [the release check](../runs/sixth-release-check.md), on 19c2ee76, as real processes.

**How it showed.** Agents' spools drained for a few meters that had moved on by thousands of counters. Their shard then acknowledged almost nothing for a minute or more, even after the load had ended, with all nodes up. Its verdicts were nearly all on time.
That seed stalled in all five of its runs, one of which had four cores of its own. I first blamed the crowded machine.

**Causes.** For each damaged copy of a backlog, the leader asked for the states of up to 2,048 counters, and each question looked through all of the session's gaps. That was two fifths of the time of that node's groups, and put the shard behind.

What kept it behind was another matter. A sender gives a request 2 s, and then refuses its reports. But the request still waited at the leader, which stored it later, as it did the station's repeats. In one run a stalled report was typically stored four times.

| mend | with four cores of its own | on starved cores |
|---|---|---|
| None | It stalled, and a receipt took up to 59 s | It stalled in four runs of four |
| The gaps are walked once (ad5f524a), which is about 14 times as fast in `BenchmarkStatesBack` | Up to 5.3 s | It stalled in two of two |
| **A leader also refuses reports that have waited 1.5 s for their turn** (8b6ede19) | This seed was not run. Another took up to 1.6 s | No stall in two runs, and every report was acknowledged |

A limit of 2 s would have served only the requests that were about to be given up. The wait is measured on the leader's own clock, since a node of level 4 dates no request.

**What remains.** A draft of the second mend ran beside two other clusters on four cores. It cut the typical report's stores to one, but the shard stayed slow to the end. A turn takes up to 256 KB of requests, so on such cores it probably outlasts the half second that is left. Turns that are bounded in time were not tried.

**Test.** `hosted.TestAReportThatHasWaitedTooLongForItsLeaderIsNotStored` fails without the second mend. `counters.TestStatesBackAgreesWithState` checks that the first changes no answer.
