# Check of the fixes to standbys and to the way to a network server, for 0.7

A model that wrote none of them tested 6d925e08 on real processes, beside release 0.6, on four cores of a busy machine.

## What broke

- [A paced backlog hid a lost link](../bugs/paced-backlog-hides-lost-link.md) from the standby. Fixed.
- [A thin link made healthy forwarders replace each other](../bugs/thin-link-swaps-standbys.md). Fixed.
- [A Kafka takeover was at its promised limit](../bugs/standby-waits-for-a-store-to-close.md). It is a second shorter now.
- Two standbys that start 0.45 to 0.7 s apart often both begin, and one replaces the other: in 5 of 12 starts, and 3 of 12 on 0.6. With a backlog that left 3,256 readings in doubt.
  Each counts its turn from its own start. This is open.

## What held

- Before those fixes: `TestMixedFleet`, `TestMixedFleetThroughSingleFaults`, `TestFleetBacklogNewestFirst`, and `TestUpgrade/calm` from 0.6.
- After them: the tests of test/commands for profiles, unmodified meters, shared agents, spools and dating, and six testers' scripts for forwarders.
- On nodes of 0.6, a standby of 0.7 relieved a forwarder of 0.7 that had lost its way to PostgreSQL or a network server, and the target had all 3,000 readings.
- A standby of 0.7 does not relieve such a forwarder of 0.6, as the changelog says.

| Seconds to a takeover, when only the active forwarder loses its target | 0.6 | Now |
|---|---|---|
| Kafka | 4.3 to 5.0 | 9.0 to 9.1 |
| PostgreSQL | not measured | 9.3 |
| A network server | 6.6 | 9.0 to 9.4 |

The manual says about 10 s, so little is left to spare.

## The new defaults, judged by reading

The manual of 0.6 sets no limit for one gateway, and the pace of 100 frames a second has an upgrade step. Shares divide the pace equally, whatever their traffic, so with uneven shares it binds at a lower total.
Every reading is late if the forwarder's clock is over 10 s from the nodes'. The manual of 0.6 already asks for NTP on both.

## Not tried

An agent's new pace, a real network server, a standby during a database's restore, MQTT's sole login, and going back to 0.6.
