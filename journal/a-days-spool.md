# A spool that holds a day

**Problem.** The busiest station hears 170 reports a second. A record took 125 to 145 bytes, and the cluster's part of the spool was 192 MiB, so that station's spool was full
after 2.6 hours. `benchmarks/run.sh outage` measured what arithmetic had said: after a day, 52% of the readings were in no spool. The goal was 75 bytes a report, of which the frame has 55 to 59.

## The format

| option | bytes a report | why not |
|---|---|---|
| Write the first format, and pack a sealed file into compressed columns | About 66, by estimate | In an outage the flash gets every report twice, at nearly three times the bytes |
| Records that each depend only on the file's header, with a length and a CRC-32 | 75 without GPS, by estimate | It misses the goal with GPS, or with `full` |
| Records that depend on the one before, within a page of 4 KiB | Below | Chosen at first, and [replaced](bugs/spool-damage-costs-a-page.md) for what damage cost |

| measured at 170 a second, with signals spread over 50 dB | no GPS | GPS | and fine timestamps |
|---|---|---|---|
| `plain` | 66.1 | 66.9 | 70.6 |
| `lean` | 68.3 | 68.5 | 73.1 |
| `full` | 69.4 | 69.7 | 74.2 |

The details are those of Semtech's forwarder for the SX1302, drawn by the simulator. No real gateway's traffic was measured. Forwarders that write `rsig` take 60 bytes or more on top, since that stays JSON.

The price is in damage. The first format lost only the records that damage touched. Now a record's check covers its numbers as decoded, so the reader can step over a record whose frame is
damaged, and the next check shows whether the chain still holds. Damage to the numbers costs up to the rest of the page, or about 60 reports. Flash and file systems lose whole pages anyway, and a torn tail costs what it did.
The check has only 16 bits, so the reader leaves a page at the second failure in a row: a damaged page gives a false report about once in 30,000 times, and its frame must then still pass the tag.

## Memory

At 128 KiB a file, a day is 8,000 files, each with a bit for every parked report. Files now grow with the spool, to 1 MiB, and are read 32 KiB at a time. The bits are turned round:
a segment lists the reports that are held or settled, so one that merely waits has none. An inherited file then needs no state of its own either.

## What a full spool gives up

A day of 2,000 simulated meters was put into the spools of 16 uneven stations. The table gives the share of readings that were then in no spool.

| rule | half of the reports find no room | a sixth do |
|---|---|---|
| Turn the newest away, as before | 38.4% | 10.5% |
| Give up at random | 27.5% | 8.3% |
| Give up the faintest first | 22.0% | 6.0% |
| The same, but SF12 is never among the faintest (chosen) | 23.2% | 6.0% |

Neighbours are about equally busy, so they fill together, and turning the newest away loses the same hours at all of them. The exception for SF12 costs a point in the simulator, whose meters have a random spreading factor.
It stays because in a real network the meters that only one gateway hears, and faintly, are at SF12. That is an argument, and not a measurement.

Frames of an unknown length are not ranked as noise, because an agent that restarts in an outage has forgotten the lengths. Damaged frames are not ranked lower, because nine in ten lone ones are recovered.
One file for each rank would need no rewriting, but four times the files on every ordinary day, and a merge to send them in order.

## Size and warnings

A fixed reserve would leave no spool at all on a small disk, where the old agent had one. So the reserve is 256 MiB or a quarter of the room, whichever is less.
A spool under eight hours is a warning in `status` and an alert of its own, but no problem: a fleet with one small gateway would otherwise be `degraded` for good.

An earlier agent refuses to start on a file of the new format. Naming the files so that it ignores them was rejected, since it would rewrite the clock's file without their shifts, and misdate them.
Instead a stopping agent waits up to a second for its last answers, so that it usually leaves no file.
