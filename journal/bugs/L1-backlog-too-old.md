# A station's backlog was called too old

**Who found it.** It was a documented limit (L1, and L11 for removed meters). A tester, which was a model, showed it on real processes of 94be405, while it tested the known bugs.

**How it showed.** With 3% radio loss in the rest of the fleet, a fifth of a three-day backlog got `counter_too_old`. A meter that was added again three days after its removal lost all its unused counters.

**The cause.** Past its usual size, the gap table kept only the pages with 16 unused counters. But other stations hear most frames during one station's outage, so its holes look like ordinary loss. A tombstone knows only the top counter.

**The fix.** Nothing can tell the holes apart, so all must stay for a week. These forms were weighed, for a meter that sends every 15 minutes and loses a tenth:

| form | bytes a session | trouble |
|---|---|---|
| Today's pages, dropped only at the hard limit | 157 | Holds about six days |
| The same for a week | 200 to 240 | 22 of each page's 38 bytes are its key, times and index |
| Pages of 256 counters | 170 | Little gain |
| Pages on disk | Few | Apply cannot read the disk, so each late frame needs a kept frame and a logged page. A stale page delivers twice |
| **A ring beside each session's row** | 91 | Chosen. It needs no key or index, and opens no counter again, so nothing can be delivered twice |

The ring and the window hold the last 704 counters. The ring also has the time at which each block of 64 was passed, so a block that leaves it gets a page that is wanted only for the rest of its week. That serves faster meters, and costs a 15-minute meter nothing.
The first version moved the old pages into the rings when a shard reached level 4. That would have held up every shard at once, and is not needed: old pages lie below all that a ring will get.

For L11, a removed meter's row now stays for seven days if it has unused counters, and for three if it is erased.

**The cost.** `go test ./internal/core/shard/counters -run '^$' -bench TenDays -benchtime 1x` runs the counters of one shard in 48 of 27M meters, for ten days at 10% loss. It ran once, on busy cores, so its times are rough.

| | week-old counters closed | bytes a session | at 27M meters | ns a frame |
|---|---|---|---|---|
| Level 3 | 34% | 158 | 4.3 GB | 367 |
| Level 4 | 0 | 97 | 2.6 GB | 223 |

At 2% loss level 3 took only 6 bytes, so there the ring costs 2.5 GB more on each node of three, and as much in the tables on disk and in a rebuild. The sizing table had counted on that low figure, and now asks for 12 GB where it asked for 8. No cluster of 27M meters was run with full rings.

**What remains.** The table is still bounded. A whole large fleet that sends more often than every 10 minutes gets less than a week. Until an upgrade is final, the old rule holds.

**The test.** `counters.TestALostCounterStaysOpenForAWeekInALargeFleet`, `counters.TestASetIsAMapOfItsCounters`, which now crosses the upgrade, and `shard.TestARemovedMetersUnusedCountersStayOpenForAWeekUnlessItIsErased`. The simulation no longer excuses a counter within 704 of its meter's latest in a new cluster.

**At level 5** the table [grows with the traffic](../gaps-that-follow-the-traffic.md), so a fleet that sends often has its week too.
