# The load generator

## The problem

Every performance figure is only as good as the load. It has to be open-loop, use one real
connection a station through the public client, check every answer, and reach 600,000 reports a
second. A generator that slows down with the server hides exactly the waits that matter.

## What was chosen

One goroutine generates the log. Workers take chunks of 64 transmissions, encode them 100 ms ahead,
and keep the copies in buckets of 1 ms that hold no pointers. Each wait counts from the log's time,
not from the send, so a slow player makes the service look worse and never better. The player reports
its own lateness beside every result.

Load machines split the *meters*, as strips of the region. Splitting the stations would put one
transmission's copies on several machines, and no auditor would know its whole history.

## Numbers

All on a 32-core virtual machine that other work kept at a load of 20 to 70, unless said otherwise.

| case | player's CPU a report | late at p99 |
|---|---|---|
| Generating and encoding alone (`BenchmarkSchedule`, 4 cores): 1.1M reports/s | 4 µs | |
| 90,000 reports/s, first version | 87 µs | 34 ms |
| 90,000 reports/s, final | 47 µs | 31 ms |
| One of two shares, 1.1M reports in 32 s, a quiet 8-core machine, feeds read whole | 45 µs | 2 ms |
| One of two shares, 3.8M reports in 33 s, the same | 25 µs | 106 ms |
| 600,000 reports/s for 6 s, load 38 | 22 µs | 228 ms |
| The same for 10 s, load 70: it got 6 cores, and made 210,000 a second | 29 µs | 19 s |

The two rows at 90,000 ran under different outside load, so their difference is not all gain.

The first guess was that AES would dominate. It is under 5%. The cost is in messages and cache
misses. At 90,000 reports a second and a 10 ms linger a message holds 1.6 reports, and each message is
a timer, a write, two reads and two wake-ups. The rest is look-ups in state that 1,800 stations
spread over more memory than any cache holds. No single item is over a quarter.

## What was tried

| change | result |
|---|---|
| A flat table of stations and a cache of recent pages in the auditor, for a `sync.Map` and a map | 3.4 to 3.0 µs a transmission in its benchmark, three pairs. Kept |
| Each share reads only its stations' part of the feeds | Feeds were 23% of a share's CPU with two shares, and grew with their number. Kept |
| Collect garbage about every 2 s, by an untouched allocation | The collector went from 12% of the profile to 1%. Kept |
| Huge pages for the heap | 5 to 11% less CPU in three pairs, but only by a trick on the runtime's arenas. Dropped |
| When behind, gather 16,384 copies and offer them station by station, so that messages grow | Late by 1,499 and 590 ms against 228, with 62,000 to 87,000 refusals against 168: its bursts look like overload. Dropped; see the commit "Try catching up station by station in the player" |

Putting all stations' lingers on one grid would save wake-ups on both sides. It was not tried, because
real stations are not in step and it would flatter the server.

## What is left

With many shares, the nodes' search of the feeds for each became a cost of its own; [scaling-out.md](scaling-out.md) has the cure.
In overload, a machine of 8 cores is 0.1 to 4 s late at 260,000 reports a second, and 3 ms late at 100,000.

The goal of 15 µs a report was missed: 600,000 a second needs about 13 cores.

The auditor must catch a duplicate however late, so its memory grows with the run, by about 31 bytes a
report. Thirty minutes at 90,000 a second keeps 5 GB, and the collector may double that.

## A million reports a second

One goroutine drew every transmission's receptions, in 2.4 µs each, so it could not pass about 1,200,000 reports a second. It now only draws the arrivals, and batches of 512 are heard on other cores, which gives the same log.
On 20 cores the player then takes 14 to 16 µs a report. While the host was quick it was 12 to 34 ms late at p99 from 900,000 to 1,110,000 a second, and at 1,200,000 it was 350 and 416 ms late, with the nodes refusing.
When the host is slow it is still seconds late. The auditor is 27% of it, nearly all in single cache misses, and decoding the feeds 10%.
Auditing afterwards was not built: it would need the feeds' raw bytes, about 14 GB for a minute.
