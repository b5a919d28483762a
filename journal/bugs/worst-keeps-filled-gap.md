# A meter stays among the worst served after a backlog has filled its gap

**Found** on real processes by a tester, which was a model. A meter had 40 counters lost, and joined again. A station then brought all 40. `report` said 0 lost, and `meters worst` still said 40.

**Cause.** The put hands the new session three counts, once. The backlog is delivered in the replaced session's shard, which is usually another, and shards tell each other nothing.

**Not fixed,** and nothing was tried. The counts fade over the next 128 counters. A repeated put could hand them over afresh if `describe` gave them for replaced sessions too, but only `sync` repeats its puts.
The list could instead ask for the earlier sessions of the few meters that it shows.

`TestABacklogClearsTheLossesThatAMeterTookIntoItsNextSession` is expected to fail, as `worst-keeps-filled-gap`.
