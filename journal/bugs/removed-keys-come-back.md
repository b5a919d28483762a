# A stale list brought removed keys back, in three ways

Each made keys current again that had been removed, perhaps for a leak, in place of the meter's new ones. The first two were shown on real nodes, and the third by a random test of the registry.

| way | cause | fix |
|---|---|---|
| The meter had been erased under three days before. | The registry knew a removed row by the fingerprint that it remembers, and an erasure clears that. A row that had gone cold just before a removal has none either. | The shard says whether the row has ended. Any row that is described as ended would not do, since a restore adds such rows for sessions that must be let in. |
| One put named the session as pending, and the next as current. | A pending session was refused only together with a refused current one. Once it was live, nothing marked it as removed. | It is refused beside a current session that the call does not name, unless it was pending beside that one before. |
| The keys had first been registered under a mistyped EUI. | An address and key have one tombstone, which named the session whose row was freed last. That can be the mistyped one's. | From level 5, a row whose keys were handed over leaves an existing tombstone its name. |

A stale put that fails halfway can leave the live session marked as replaced. So a removed session now gives way to any live one that is confirmed, and not only to a current one.
Counting the pending ones that a call replaces was wrong: it refused the true session of a disabled meter whose pending one had returned first.

**Tests.** `registry.TestAStaleListNeverLetsARemovedSessionDisplaceALiveOne` and `TestATombstoneRefusesTheLastSessionOfItsKeysWhicheverRowIsFreedLast`.
