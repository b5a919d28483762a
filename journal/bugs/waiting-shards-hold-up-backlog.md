# Waiting shards kept a busy station from sending the other shards' backlog

**Found** by a model, in [a check of late reports](../runs/check-of-late-reports.md).

**How it showed.** On a fake clock, a station heard 170 reports a second while 4 of 12 shards refused theirs. It sent none of its old reports for the other shards.

**Cause.** Backlog waits while live reports lack room, and a node holds a waiting shard's reports for 1.5 s, which kept the live window full. Its refusals also kept the backlog's window at 64, which the waiting shards' own backlog then filled.

**Fix.** For 3 s after a waiting shard's refusal, a full live window does not stop the backlog, unless the node has lately refused for overload or for the station's limit. Live reports still go first whenever they have room. Such refusals no longer narrow the backlog's window while some backlog is being acknowledged.

| tried | old reports sent, of 100, beside 4 and 8 waiting shards |
|---|---|
| A window of 64 beside the full live one | 72 and 38 |
| Narrowing neither window for a waiting shard | Over 75, and 47 |

**Cost.** While shards wait, a station can have 1,024 old reports in flight, as at any other time, and not 64. Of a deep backlog, the other shards' part all went in 10 s beside 4 or 6 waiting shards, and three quarters beside 8. This was not run on real processes.

**What remains** is listed as `waiting-shards-slow-backlog`. Once half of the shards wait, the others' backlog can still fall behind, though it no longer stops. A checker, which was a model, measured this on the fake clock:

| waiting shards, of 12 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|
| sent in 10 s, of 100 old reports | 100 | 89 | 62 | 90 | 85 | 71 | 56 | 42 |
| sent of the others' part of a deep backlog | 100% | 100% | 100% | 96% | 76% | 49% | 28% | 18% |

**Tests.** `TestBacklogMovesWhileSomeShardsWait` and `TestADeepBacklogDrainsWhileManyShardsWait` in `client`.
