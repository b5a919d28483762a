# Counting rescued and lost readings

**Problem.** `recovered` counted every reading whose rebuilt copy won the race. In one trial it said 38,091 where 15,062 had no clean copy.
Nothing counted readings that never came. A node at 27M meters had about 100 MB to spare, which is under 4 bytes a meter.

## Where to count

| option | for | against | |
|---|---|---|---|
| A consumer of both feeds | No change to the shard | Another thing to run, a counter for each meter again, and 90,000 verdicts a second to read | Not built |
| The leader alone | Followers pay nothing | Lost at each election | Not built |
| The replicated state | Exact across failover, and in every backup | Each replica pays for each reading | Chosen |

## Rescued

A bit for each of a meter's last counters would cost a row 1 to 16 bytes. Instead a shard has a ring of its last 2,048 rebuilt
readings. Each is counted after 4 s, and taken back if a clean copy comes while it is still in the ring.

Two reports in three are further copies, which the leader judges from its recent frames without a visit to any table. I considered
sending copies of rebuilt frames the long way, through the tag check. But a `lean` frame of a backlog is found only while its counter is open, so a clean
copy could then have been called `bad_tag`. So each replica tests one bit of a 4 KB filter for each clean verdict: 0.6% of the benchmark's profile.

A quiet shard writes no entries, so its clock stands still. Its leader writes one when a rescue is due.

## Lost

Counting every skipped counter is simplest, and wrong at the start: a list exported a day before its import would show 96 lost readings for each meter.
Losses therefore start at a session's lowest delivered counter. A late reading must then know whether it fills a hole or lowers that start.
The window of 128 tells, until a delivered counter leaves it; one spare flag notes that, and a ring of 2,048 notes where such sessions began.
A property test delivers in any order, over 600 counters, and compares with the holes.

Left inexact: if more than 2,048 sessions of a shard begin with a gap, and get readings from before their first after 128 later ones,
those take back losses of others. The total never falls below zero.

## What no gap shows yet

A gap needs a later reading. So a dead meter, a wrong key and a network that had stopped all left `lost` at zero, beside a banner.

| option | why not, or why |
|---|---|
| Add an estimate to `lost` | It would no longer equal the holes in the feed, and every late reading would have to find its estimate to take back |
| Learn each meter's period, and count the readings that it owes | 6 bytes a meter, a sweep in the state machine, and nothing for a meter whose key was wrong from the start |
| A bit for "heard today", outside the state | Forgotten at each restart, and so different on each replica |
| The day of the last reading in the session's row | Chosen for single meters: 2 bytes each, or 54 MB of a node, written once a day. `report` counts those with no reading yesterday or today |
| `overdue`, worked out by `status` from what it has | Chosen for the minutes after a fault: the kept frames while a registry alert stands, and the mean rate over a silence |

`overdue` does not estimate what a part of the stations miss, since their meters may be heard by others.

## By day, type and station

Every shard hears every station, so a day of 1,800 stations is 48 x 1,800 rows, or 6 MB of a node. A year would be 2 GB. The full cross of day, type and station
is out of reach, so there are two books, each held to 8,192 rows by merging its oldest day. Books and rings take at most 73 MB of a node with 48 shards, and 45 MB with one type.
Long series for each station would need files beside the state, with their own snapshots and mending; not built.

A late reading finds the accounts that lost it in a ring of recent gaps. After an outage that has overflowed, and it takes from its own station's next days, or else from any account with a loss.
Negative accounts would have been simpler, and impossible to explain.

## Cost

`BenchmarkCleanReports`, changed to use 1,800 stations and skip 4% of counters, with both builds running at once on a crowded machine:

| | time a report, against no accounts |
|---|---|
| Two look-ups for each reading | +9 to +21% in four pairs |
| Stations' rows fetched ahead with the sessions', a cache line each, and a short cut for the first cell | +4% in three pairs |

I had guessed that 1,800 rows would stay in the cache. They do not, beside the sessions. That benchmark is a shard's work alone, with no network, log or feeds.
Adding up readings in a buffer, and entering them later, was rejected: replicas would enter them at different moments, and merge different days.

## The worst served

A shard kept eight meters by lost plus recovered, and the page sorted them by lost. Fifteen meters with three lost were hidden by those with many rebuilt. Now
one function orders them everywhere, and each level keeps 20. The list was also updated for every reading, and emptied by every election.
It is now a survey of 10,000 rows a second for each shard, off the clean path.

## Checked

On a running cluster in a simulated storm, `rescued` equalled the auditor's count of delivered readings with no clean copy (461 of 1,493), and `lost` the holes in the feed (27).
