# The table of open counters grows with the traffic

## The problem

The [rings](bugs/L1-backlog-too-old.md) hold a week at one reading every 15 minutes. Beyond them a large fleet had four pages of 128 counters for each session, and one session had at most 128.
A fleet that sends more often passes those within the week, and a station's backlog then gets `counter_too_old`. With a large fleet's limits and one frame in 30 lost, level 4 had closed over half of the lost counters a week later, at 5 minutes, 1 minute and 10 seconds alike.

## The options

| option | result |
|---|---|
| Never drop a page within its week | Firmware whose counter leaps makes a page with every frame, which is 4.9 KB a session. |
| More pages for each session | The same, since the fastest meters need 473. |
| 512 pages for any one session | Tried. A frame of a leaping meter took 110 µs, since all of a session's pages share one place in the index. |
| **Pages that readings have earned** | Chosen, at level 5. |

A block of 64 counters earns a page if it leaves its ring within the week, and has at least 8 readings. Earnings last for one to two weeks. A session may have 512 such pages beside its 128 others.
Pages whose week is over go as before, so the earnings are only a ceiling.

## The cost

A fleet that sends every 15 minutes earns nothing, and pays nothing. A faster one pays 38 bytes for each 128 readings of a week that have a loss among them. That is 200 bytes for each further 672 readings a week, where another meter would take 330. So a cluster that is sized for its readings has the room.
The test holds the table within a quarter above the week's pages. No large cluster was run for a week.

## The tests

`TestALostCounterStaysOpenForAWeekHoweverOftenAFleetSends` runs both levels. `TestCountersThatOnlyLeapEarnNoGaps` holds the bound.
