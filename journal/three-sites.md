# Three sites, and no archive

## The problem

A lost site took every reading since the last backup that no consumer had stored. The goal was to lose nothing, with no operator, and to have receipts again within 2 s.

## Why there is no synchronous archive

One design uploads each group's log to a bucket, and answers nobody before the entry is there. It would outlive the only site with nothing lost. It is not built, for these reasons:

- It adds about half a second to every receipt and reading. In a trial that delayed each receipt by 600 ms, the 99th percentile of delivery rose from 69 to 528 ms, and recovery fell from 56.7% to 54.3%.
- The cluster stops whenever the bucket does. To detach the archive by itself would fence nobody.
- It is estimated at 2,500 lines, and 430 GB and four million writes a day. The site would still be restored by an operator.

A node in a third site gives the same safety with code that exists, adds one or two round trips, and needs nobody. Whoever has one site has backups, and stations that send their last hour again.

## What failed

One node in each site met the goal at once. Sites of two nodes did not. The figures are the longest wait for a receipt.

| fault | before | cause | change | after |
|---|---|---|---|---|
| A site is cut off | Until the cut ended | A node sent its stations away only if it heard nobody, or a peer that reached more shards. Two nodes heard each other, and their empty receipts kept the stations | A node that hears a minority and reaches no shard does so too | 1.25 s at 30 ms |
| The same | 1.25 s | It still counted the shards of its own site's leaders, until they stepped down | It does not wait for that | 0.9 to 1.0 s |
| A site loses power | 2.0 to 2.3 s | A station's standby was in the same site, so it waited out both | A node names the others of its zone, and stations try those last | 0.8 to 1.2 s |
| A site of five replicas hears nothing, at 80 ms | 3.1 and 3.5 s | Its leaders held on for 2 s, as they do when commits are slow, so its doors opened again. And the only survivor that could win waited for up to three turns, of 100 ms, in each round | A minority's leaders are not believed for 2 s. Among five, a voter that is lost or behind has no turn | 1.7 to 2.1 s |

The last two changes were measured only together.

## What was tried, and undone

**A wrong guess.** I took the 3.5 s for a peer's remembered lateness, left by the fault before. A log of every such gap showed none.

**No second wait for a cut in one direction.** A node says after 400 ms that it does not hear a peer, and the peer waits another 400 ms before it calls that node lost. So such a cut costs about 0.45 s more than a full one.
I had the peer set its last contact back by 400 ms instead. The waits rose from 1.0 to 1.5 s to 1.5 to 2.5 s. Most likely the false gap counted as the peer's pace when a link healed, which made the next verdict slower. [A shorter second wait](runs/check-of-five.md), which stays out of the pace, did work.

**No turns for lost voters among three.** It gains at most 100 ms there, and would change every recorded run of the simulations.

## Split votes among five

Five replicas at 80 ms later took 2.1 s after a power cut, and 2.2 s after a full cut. The second had two split votes. Two rivals among five can each have a majority of pre-votes before they have each other's, so neither gave way.
One now does. In the simulation, with round trips of 400 ms, that alone cut the elections of over one term from 61 of 300 to 1.

It made a deaf site worse, at 2.5 s in half of the runs. I blamed the deaf leader's requests, and was wrong: a log of each decision showed three replicas giving way in a ring.
One remembered that a rival's log was the longer, from a round that the last leader had outlasted. A rival's request is now compared with the log as it is.
A station also dials another zone when its silent node shares one with its standby. That is a guess at the power cut's cause, which was not traced. Ten runs then passed, with 1.75 s at worst.

## What is left

The wrong guess above was right for other runs: [nine causes of slow failovers](bugs/slow-failover-across-sites.md) were traced and mended later. If two nodes fall silent and are not in one named zone, a station may have its standby on the second, and then waits for about 2 s.
