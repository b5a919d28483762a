# A new leader's clock

A shard's clock runs on from the moment that its last entry reached the new leader. If that moment is put too early, the clock runs ahead, and copies are given up before their 4 s.

## The fault

`TestRandomSingleFaults/checkpointing` failed once: five copies were given up after 3.994 to 3.999 s. A leader had been killed while they were held.

The replica counted the entry's age in ticks of 50 ms, less one, and called that a lower bound. It is not one. A turn takes its messages first and its tick after, so a late turn
stamps an entry and ticks at once, and the next tick may follow within a millisecond. The clock was then up to 50 ms ahead. It seldom showed, because a leader looks at the time only every
pulse, and the auditor counts from the station's first offer.

`TestAnEntryFromALateTurnIsNoOlderThanItIs` holds up a turn. With a single delay of 75 ms it failed 3 times in 10, with "an entry of 16 ms ago is said to be 50 ms old". It now tries eight delays.
Neither simulation had found this. That the CI failure had this cause is read from its times and the source; the test's own failure was not reproduced.

| option | result |
|---|---|
| Subtract two ticks | Not built. A late ticker and a late turn add up, so no constant is safe, and each tick costs 50 ms of the deadline |
| Hold copies 50 ms longer | Not built. It hides the error, and the error adds up over elections |
| **The core tells its host that the log grew, and the host reads the node's clock** | Chosen. It is exact, wins back up to 100 ms at each election, and needs no second rule for [a start](slack.md#a-slow-start-after-a-power-cut) |

## Looking for more like it

Three runs of CI had each failed in another fault test. So the whole suite was run seven times on 16 cores, with twice as many tests to a core as in CI, and other work on the rest of the machine.
All seven passed, the first of them without this fix. So a fault as rare as this one may remain. 25,000 new runs of the cluster simulation passed too, 5,000 of them on 4761672.
