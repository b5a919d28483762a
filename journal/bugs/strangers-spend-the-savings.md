# Strangers' frames can keep a lone far frame waiting until it expires

**Found** by following up the last sentence of [L2](L2-lone-far-frame.md), which had no test. It is real, and has been narrowed. The rest is open.

**How it showed.** A shard has the income of 2 transmissions a second, which is a 15,000th of the least that a cluster has, and an empty bucket for far counters. Strangers each send one `lean` frame, at the address of a meter that has never been heard.
A registered meter then sends one intact frame, 5,000 counters on. Each figure is a single run, on a simulated clock.

| strangers | the frame's wait, while repair spends all that it may | with no repair |
|---|---|---|
| 8 | 15 hours | 3 hours |
| 32 | 21 | 34 |
| 64 | 32 | 37 |
| 128 | 53 | 43 |
| 256 | **It expires** | 17 |
| 512 | **It expires** | 17 |

In proportion, a cluster would need two to four million such addresses, and three days in which repair never rests. That is an estimate, and no cluster was run. Why the waits with no repair rise and fall was not traced.
Strangers' `plain` frames at 256 addresses added only 2 s, and 64 tagged frames at one address added nothing.

**Why it stays.** Only the search tells the frame from a stranger's. To pay first for the frames that have matched would leave the failures uncounted, and so pass the cap. A larger share of the income would only move the limit.

## Narrowing it

Each stranger took about 1,000 trials in its turn, where the frame needed 20. Searches from savings now go [a depth at a time](flood-starves-a-far-frame.md).
And once an address has waited six hours at one of the first two depths, half of repair's income is saved, and not an eighth.

These are single runs, in which repair spends all that it may. The meter has now never been heard either. One that had been heard got a lane to itself, and waited 2.6 hours or less behind any number of strangers up to 4,096, which tested nothing.

| jump | strangers | hours before | with depths | and with the half |
|---|---|---|---|---|
| 5,000 | 8 | 15 | | 2.7 |
| | 256 | **It expires** | | 6.8 |
| | 4,096 | | | 33 |
| 30,000 | 128 | 53 | | 12 |
| | 256 | **It expires** | 25 | 14 |
| | 1,024 | | **It expires** | 28 |
| | 2,048 | | | 51 |
| | 4,096 | | | **It expires** |
| A million | 8 | 15 | | 26 |
| | 16 | **It expires** | | 44 |
| | 32 | | | **It expires** |

So the longest jump waits longer behind a few strangers, and outlasts more of them. In proportion, a cluster needs over 30 million strangers' frames for a jump of 30,000, and over 240,000 for one of a million.
The last depth costs several times the fourth and has half its share, which is where the manual's tens of thousands come from. That was not run.
At the frame's own address, each earlier frame of its station counts. With 12 shards and half of the surplus, three days pay for about 2.6 million at the second depth, 18,000 at the fourth and 1,600 at the last, if all depths are busy. That is arithmetic.

| option | why not |
|---|---|
| Let these searches take all of repair's income | It would at most double those numbers, and strangers could then stop a shard's repair, which saves far more readings. |
| Take the half for every depth | The last ones are hours behind wherever a few hundred meters have wrong keys, so each storm would lose half of its trials for searches that cannot succeed. |

No order ends it. The whole cap pays for about 33 searches a second of a million counters, and strangers can send more frames than that.

**A wrong reading.** From 256 strangers on, every wait first came out as 6.8 hours. The rig's keys repeat every 256 meters, so one stranger had a registered meter's key, and the test counted that reading. It now counts the meter's own.

## Waiting for its turn

A leader now renews a frame at 60 hours if its search is still owed, the savings have been short for an hour, and a meter at its address is silent or unheard. The jump of a million behind 32 strangers then comes.
Frames that will fail are renewed too, so the cap is the same. Renewing at every queued address made expiry depend on a leader's backlog, and failed two tests.

It costs a rewrite of those frames, and their shallower searches again. It stops at a sixteenth of the room, and for a frame that may be from before an erasure at its address. A flood can fill that, so the bug stays listed for it.
At first any erasure there stopped it for good. A larger part of the room was considered, but strangers' frames would then keep a new range's out. A shard that is shut renews none of these frames either.

**Test.** `TestALoneFarFrameIsSavedUpForBehindStrangers` has the expected failure, for a shard with no room to renew in. Its jump of 30,000 is late without the half.
