# The share of meters that were read

## The problem

A utility is judged on the meters that it read within a few local days. In a trial with 198,000 simulated meters, repair raised packets from 90.1% to 94.7%, and that share only from 97.8% to 98.1%. No report showed it. The utility's table also had 41,812 recovered rows, where `status` counted 34,120 rescues.

## Why the two counts differed

Both were right. A reading goes out as soon as it is rebuilt, and is then `recovered` for good. It is `rescued` only while no clean copy has come: from a slower gateway, from a retransmission, or days later from a backlog. The accounts take such a rescue back, and nothing told a consumer. The trial's data was not at hand, so this cause comes from the code. `TestTheTableTellsRescuesAndGivesTheReportsReadRate` makes the same gap on a cluster, and closes it exactly.

| how the table could tell | why it lost |
|---|---|
| Hold a recovered reading for 4 s | It delays the readings that matter most, and still misses backlogs. |
| The forwarder reads all clean verdicts, and joins them to the readings | It would decode over twice as many records again. |
| The forwarder asks the cluster about its recovered rows | To catch a backlog it must ask again about a whole day's. |
| **The verdict that takes a rescue back is marked** | Chosen. It is one spare bit, set where the accounts decide, so the counts agree by construction. |

The forwarder follows just those verdicts, and updates a row once it has stored that shard's readings up to the end that the batch names. Their cursor is committed with the updates. A table that refuses an update holds up no reading. The nodes must still unpack every verdict of a backlog, so a backlog of readings goes first.

In a simulated storm with retransmissions, a table had 74,765 rows, of which 9,551 were recovered and 8,055 rescued. `status` gave the same three numbers.

A clean copy that was kept, and gets no second verdict, takes a rescue back with no mark. That needs a rebuilt frame and its clean copy both to wait for keys, and the rebuilt one to be delivered first.

## Where the counts live

| option | why it lost |
|---|---|
| A session's last day, which is stored | It is a day in UTC, and says nothing of the last clean reading. |
| Its counters' bits and its interval | They give only an estimate, and none for a meter with no interval. |
| Two more times in each session's row | This would answer for any window that ends now, in the time of an export, with the default history. It costs a store for each reading on three replicas, 4 bytes a session and a migration, and cannot answer for last month. |
| **The feeds, or the utility's table** | Chosen. Both are exact for any window that they hold, and cost nothing until somebody asks. |

None of the losers was built. The price is time in proportion to the readings, and a window no longer than `--history` unless there is a table. A large fleet that wants the figure every hour, with no database, would need the third option.

A window's edges are found by stepping through quarter hours, since `time.Date` may choose either side of a midnight that is skipped or comes twice, as in Havana and Santiago. The property test and the manual's SQL compare local dates instead, so they share no logic with that.
