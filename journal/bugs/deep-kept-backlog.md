# A deep backlog of kept frames waits for minutes

**Found** in [a run on starved cores](../runs/starved-cores.md), whose disks showed it again at each start.

**How it showed.** 18,698 kept frames waited, nearly all at five addresses of one shard, and none was delivered for minutes, though their keys were right. 9,859 were of two busy meters at one address, and lay scattered over thousands of counters.
I first took it for a loss. But left alone, the cluster had only 419 left after five minutes.

**Cause.** A resolver goes over its frames again for as long as any matches. Once no near guess does, each frame gets all its guesses before the next gets any, which here were 250 to 550 in 16 ways of reading it.
The risk budget paid for about 6,000 failed trials a second, so each pass found a few frames, and called for another. The resolver's first 4,096 frames took 100 s and 650,000 trials. It delivers only when it ends, and the shard's other addresses waited for 212 s.

It is listed as `deep-kept-backlog-awaits-budget`.
