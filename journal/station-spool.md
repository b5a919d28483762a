# The station's spool

*The format and the size are superseded by [a spool that holds a day](a-days-spool.md).*

**Problem.** A report must survive the agent's death and hours with no uplink, on a gateway with
little memory, flash that wears, and often no real-time clock. A busy station hears 50 frames a
second, which is 460 MB of records a day, and nearly all are acknowledged within a second.

## When to write

| option | survives kill -9 | flash, with the uplink working | |
|---|---|---|---|
| Write and fsync each report | yes | at least a block a report: 18 GB a day, by arithmetic | not built |
| Keep in memory, write what lingers | loses the last seconds, just as the uplink fails | none | not built |
| Write at once, sync only what lingers, delete files early | yes | measured below | chosen |

A write into the page cache already survives the process. Linux leaves dirty pages in memory for
30 s, so a file that is deleted within about 15 s never reaches the disk. In two minutes at 50
frames a second, `/proc/PID/io` showed 700 KB written of which 573 KB was cancelled; 78 KB of the
rest was the file still open. With the cluster down it was 774 KB for 655 KB of records. The file
system's own journal is not in these figures. The price is that a power cut can lose the last 10 s
or so of unacknowledged reports.

Acknowledgements are never written. A surviving file is offered again whole, since a resend is harmless.

## Live before backlog

The first idea was to hand everything to the client, which already sends live reports first. But in
an outage its queue fills with reports that have gone stale. If the cluster then refuses backlog,
as a busy one does, no live report can get in. So the client gained `Withdraw`: after 10 s a report
goes back to the spool, as one bit, and returns through a small window of its own.

Backlog is paced at 500 a second. The forwarder's subscription is in order, so a station that
flushed faster than one gateway may be pushed to a network server would delay every meter's
acknowledgement behind it.

Putting live first has a cost. The meter's counter moves on before its backlog comes, so readings
more than 128 counters old are refused, and a network server drops all of them.

## How long a report has waited

Within one run the monotonic clock says. For a restart, the boot id with `CLOCK_BOOTTIME` would be
exact, but only on Linux and only until a reboot. Instead, whatever an earlier run left counts as
backlog, and the wall clock may only make it older. A wrong clock can misdate a reading, but never
cause a downlink for a meter that stopped listening hours ago.

## Memory

The guess was that the heap would decide the 30 MB limit. Two thirds of the resident size turned out
to be pages of the 36 MB binary, which also holds the server. Peaks at 2,000 frames a second with
the cluster down, in MB of 10^6 bytes:

| | with cgo | static | of which not the binary |
|---|---|---|---|
| 6,144 whole reports held, 256 KiB files, GOGC 50 | 34.2 | 32.0 | 13.7 |
| 3,072 tickets with no frame, 128 KiB files, GOGC 25 | 28.6-30.0 | 27.1-27.8 | 8.8-9.6 |

The integration test, which first failed at 32.1 MB, now builds without cgo, as a gateway's binary
is built. Unmapping the binary's pages after the start would lower the figure and free nothing. If the
binary keeps growing, the real remedy is a small one for the agent alone.

It did grow, to 48 MB with Kafka and backups. With metrics served, the test then peaked at 33.0 MB, 21 of them the
binary's pages. The same code built alone, as `reweave-station`, peaks at 20.6 MB.

## Footprint

A report takes about 125 bytes, or 145 with GPS, so the default holds 1.6 million: 9 hours at 50 a second.

At 50 frames a second for 2 minutes, the agent wrote 0.13 MB to disk, or 0.77 MB with the cluster down. It used 6% of a core,
and answered `PUSH_DATA` within 3.3 ms at the 99th percentile.
