# Figures that stay exact, and one bound

## The problem

Three known issues left a figure too high. Delivered readings stayed `missing` if [a rejoin changed the interval](bugs/U7-late-rejoin-missing.md), or if [a meter was disabled while it used a pending session](bugs/disable-leaves-backlog-missing.md).
A reading stayed `rescued` if [its clean copy came 128 counters late](bugs/U7-rescued-too-high.md).

## The options

| option | result |
|---|---|
| Count only events, and print both figures as ranges | It deletes about 600 lines, but every late rejoin would blur `missing`. Not built. |
| Let a beat know two intervals | The survey of overdue readings, and all that describes a silence, would have two cases. Not built. |
| The new session counts the old one's silence at the put | A call with two new sessions, or a repeated one, counts it twice. Not built. |
| **The old session counts as before, and the new one has a note of that** | Chosen, at level 5. |

## Missing

A session whose frames may disprove readings that were counted as unheard has a note of them, called its arrears. It takes them back as `belated`, which a sum over all shards already subtracts. The note says how many it has cleared, so a repeated put clears none twice.

| when | what the session clears |
|---|---|
| It replaces a session with another interval, or has been heard while pending when its meter is removed or disabled. | Those that were due from its counter 0 on. It dates that by its first reading and its own interval. |
| Its own interval changes, or its type does after it was replaced. | Those that its further counters account for. |

A note takes 35 bytes, and only a session that had overdue readings at such a moment gets one. A removal runs one more command for the meters that have several sessions.

The tests found one more cause. A session counts the counters below its first reading as unheard, and did not take them back once it had been replaced.
Two first guesses were wrong. A reading that came just after the last overdue one cleared nothing, though its interval had been too short. And counter 0 was not missed if it was due less than one new interval after the old session's last reading.

At first a note did not pass on to a further session. [That has been mended](bugs/interval-changes-in-unused-session.md).

## Rescued

Nothing says whether a reading from before a ledger's 128 counters was rescued, and more bits would cost every session memory. So a shard counts the clean copies that it could not check, and `report` then gives a lower bound beside the figure.
The bound is loose after a wide outage of days, when each further copy of a backlog counts. A copy that is too old to be verified at all is not counted.

A clean copy also took nothing back if the leader had judged it `counter_used` from its recent frames, after a damaged copy. It does now.

## Skipped counters

`U13-skipped-counters` stays listed. A counter that was never sent leaves the same trace as one that nobody heard, so `lost` assumes that a meter uses every counter, as LoRaWAN requires.

## The tests

`TestARejoinWithAnotherIntervalMissesJustTheReadingsThatNeverCame` and `TestABacklogIsNotMissingAfterItsIntervalOrTypeIsMended` draw intervals and orders at random. `TestReadingsThatWaitedForARejoinsKeysAreNotMissing` runs the stories on a cluster.
`TestACleanCopyTakesBackItsRescueOrIsCountedAsUnchecked` replaces a test that demanded what no shard knows.
