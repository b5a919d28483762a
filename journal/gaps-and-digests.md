# Which counters are open, and which frame used one

## Problem

A session knew its last 128 counters, a bit each. Two things followed.

- A jump, or a backlog behind live traffic, closed counters that had never been delivered. One overload
  lost 185,000 reports so, and called 88,000 of them `counter_reset`.
- A bit says that a counter was used, and not by which frame. A meter that restarted from 92 to a saved 90 had
  three new readings called `clean`, and a damaged one `recovered`.

A byte for each session is 27 MB on every node, so the room was a few bytes.

## Open counters

| option | bytes a session | trouble |
|---|---|---|
| A window of 320 bits, for 72 hours | 24, always | Not built. It ends at a number of counters, which a meter that sends often passes in an hour |
| One range in the row | 8, always | Not built. The first lost frame of a backlog splits it |
| A table of ranges | 18 for each run | Not built. Two stations at different paces make a run of every few counters |
| **A table of 128-counter pages, each with an open tail** | 38 for each page | Chosen. A jump of any length is one row, and scattered holes share one |

The table is bounded, and dropping a row only closes counters. The hard part was what to drop, since at 2% loss nearly
every page of every meter has a hole that nothing will ever fill. Past a usual size (16,384 and an eighth of the sessions),
a page is kept only for a reason: for 7 days if it and the window have 16 unused counters, or for a day after a
frame filled part of it. Without the second reason a page would go just as its backlog was nearly in.

One shard's state alone, with generated counters:

| | 125,000 sessions (6M meters) | 562,500 (27M) |
|---|---|---|
| 300 readings each at 2% loss | 9.7 bytes a session | 5.9 |
| Then every meter jumps 288 | 39 | 38 |
| Then one station's 60% of that backlog, and another's 38% | 76, and none lost | 44, and **14% lost** |

I had guessed that one page a session would do for a whole fleet's outage, because pages empty as they fill. They do not
while a second station still owes its part. A session may now have four. At first that held only up to 524,288 in a shard, since
three each at 27M meters is 3 GB and a default spool holds just 14 hours. But spools can be larger, and the memory is taken
only when the other choice is to lose readings, so the second column now behaves as the first.

Left open: the table's memory stays at its peak. An import of 27M meters with stale or no counters gives each a page, 1 GB in all.

## Which frame

An exact answer needs a digest for each counter, and the feed, which has them all, is on disk with no index.

| option | trouble |
|---|---|
| One bit of digest for each counter | Names the wrong reading half the time, until the first mismatch |
| Trust a backlog, and doubt live reports | A meter can restart during an outage |
| A hash table of recent deliveries | Needs a key beside each digest, and loses entries at random |
| 16 bits for each of a session's last counters, as many as 2 MB a shard allows | Built first (69adc41): 128 up to 390,000 meters, and 4 from 6.3M on. It called [two of 48,000](runs/third-release-check.md#what-failed) new frames `clean` |
| **The same bytes, as digests of 64 bits** | Chosen: 128 up to 98,000 meters, 4 up to 3.1M, and 1 from 6.3M on |

Beyond that the verdict is `counter_used`, which is true either way. Two stations that flush one backlog would
get it for each second copy in flight, so a shard also keeps a hash of its last few thousand deliveries.
The digest covers the port and the encrypted payload alone, since a retransmission may change the rest of its header.

### How wide

At 27M meters there are 8 bytes a session. A mismatch proves a restart at any width, and only a match can be wrong.
The last column supposes that each meter restarts from a saved counter once a year.

| the 8 bytes as | knows a copy for | wrong `clean` verdicts a year |
|---|---|---|
| 4 × 16 bits | 4 counters | 1,600 |
| 2 × 32 | 2 | 0.013, which is over the 0.001 allowed for readings |
| 40 + 3 × 8, where a short match is `counter_used` | 1, and a restart for 4 | 0.00002. Not built: a second kind of row, to name a restart 45 minutes sooner |
| **1 × 64** | 1 | 10⁻¹² |

The table of recent deliveries was too narrow as well, which nobody had seen. Its 12 bits of place check nothing once it is full, so it had 31. A meter that
restarts from 0 asks it 35,000 times a year, and 1% of the fleet doing so would have had 4 wrong verdicts. It now has 52, for 16 KB more a shard.

The price is paid above 6.3M meters. A copy that comes after its meter's next reading is `counter_used` unless the leader still remembers its frame, and a restart is named only
when the meter reaches its last counter again, or sends counter 0 or 1. If that frame is lost, all its verdicts are `counter_used`. Neither loses a reading.
The hash is xxHash, since CRC-32C has no more bits to give.

## Damaged frames

Two readings with one counter share a key stream, so they differ in a few bytes and in the tag, and passed the test of
likeness every time. Requiring the tag to agree would refuse every copy with a lost tail, and send it to the search. So a
copy is doubted if nearly all of the tag and checks differ, unless by its only burst within seconds of the verified frame.

20,000 draws of each, with two bytes of the reading changed, in percent:

| damage | true copies doubted, `lean` / `spread` | other readings named, within seconds |
|---|---|---|
| `bytes` | 1.7 / 1.6 | 3.0 / 0.0 |
| `symbols` | 0.8 / 0.6 | 4.2 / 0.0 |
| `long-bursts` | 5.4 / 4.9 | 5.8 / 0.0 |
| `lost-tail` | 0.0 / 0.0 | 10.1 / 0.0 |

The last column needs a meter to restart and send again within 16 s. Those copies have lost the very bytes that differ, so no test of bytes helps.
The benefit of the doubt now goes only to the frame that its session showed last, so a restart from an earlier counter is never named. One from the last counter still is, at these rates.
Comparing channels would cut that eightfold, but a retransmission changes its channel too. A doubted copy is held and searched like any other, and a
rebuilt frame then has its digest compared. My first rule excused one burst for `spread` too, and named 4% of
other readings: its tag bits lie so close together that they look like one burst.
