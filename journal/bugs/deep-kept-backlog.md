# A deep backlog of kept frames waits for minutes

**Found** in [a run on starved cores](../runs/starved-cores.md), whose disks showed it again at each start.

**How it showed.** 18,698 kept frames waited, nearly all at five addresses of one shard, and none was delivered for minutes, though their keys were right. 9,859 were of two busy meters at one address, and lay scattered over thousands of counters.
I first took it for a loss. But left alone, the cluster had only 419 left after five minutes.

**Cause.** A resolver goes over its frames again for as long as any matches. Once no near guess does, each frame gets all its guesses before the next gets any, which here were 250 to 550 in 16 ways of reading it.
The risk budget paid for about 6,000 failed trials a second, so each pass found a few frames, and called for another. The resolver's first 4,096 frames took 100 s and 650,000 trials. It delivers only when it ends, and the shard's other addresses waited for 212 s.

**Mends.** Each was started on a copy of those disks. The times are of one run each, to about 10 s.

| mend | 6,000 more readings after | 7,440 after |
|---|---|---|
| None | 235 s | 290 s |
| All frames get the expected ways' guesses before any gets the other ways' | Over 170 s | Not run |
| **That, and a look that has starved makes no second pass of all ways** | 55 s | 195 s |
| Both, with only open counters before the other ways | 45 s | Over 340 s |

I expected the last to be best. But most of these frames were copies of delivered ones, and those then fail every open counter before they go.
Every trial is paid for as before, so the cap is not touched, and no rule of the log changes.

**Tests.** In `TestADeepBacklogOfKeptFramesIsDeliveredSoonAfterItsKeys`, 991 of 1,000 frames are delivered in a minute, and 151 without the mend.
`verify.TestUnlikelyWaysDoNotStarveAFrameThatIsNotNear` fails without its first half, and `TestALookThatStarvesDoesNotLiveOnItsIncome` without its second.

**What remains** is listed as `deep-kept-backlog-awaits-budget`. A frame still has a guess for each wrap that its backlog spans, and the budget must pay for those.
