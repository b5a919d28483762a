# The counters below a first reading take no room

## The problem

An [open first import](open-first-imports.md) wrote each meter's lower counters out: 576 bits of its ring, one at a time, and a page of gaps. That doubled an import's memory, and took over three times as long.
Each of the meter's first 128 readings then moved one more open counter into its ring.

## The options

| option | result |
|---|---|
| Store the lowest reading's counter in the row | It takes 4 bytes of every row. Not built. |
| Go by the ledger's horizon | Deliveries would depend on the accounts again. Not built. |
| **A mark that all below the accounted counters are open** | Chosen, at level 5. |

The row already says from which counter on every closed one has a reading. The mark is the value 129 in the byte that counts the window's 128 bits. It serves rejoins and `sync` too.
A backlog that comes newest first only lowers the boundary. Any other writes out the counters above its own, and their week begins then.

The boundary must move if the session loses a page, or gets 65,535 counters further. Closing the prelude then would have been simpler, but a long run must outlast single lost counters.
So it becomes a gap, with the lost page's time or with a new week. Such a drop frees no page, so the table may pass its limit by one page for each session, or two if the prelude shares one.

## The figures

`BenchmarkFirstImport` puts 300,000 meters, and then gives each 200 readings, of which one in 50 follows a loss and one in 50 is rebuilt. Each version ran three times in turn, on shared cores.

| | bytes a meter, at once | after the readings | µs a put | ns a reading |
|---|---|---|---|---|
| Open, written out | 335 | 338 | 3.4 to 3.6 | 260 to 300 |
| Open, with the mark | 204 | 298 | 1.0 to 1.1 | 257 to 266 |
| A handover | 169 | 298 | 0.8 to 1.2 | 224 to 260 |

The 34 bytes that remain are the ledger, which has the horizon. They were left, since that table reaches to the last meter that has had a reading rebuilt, and so a fleet in use has it anyway.
For the same reason the first estimate of the harm, 4.8 GB at 27M meters, held only until the first traffic. What lasted was 1.1 GB.

## The tests

`TestAPreludeIsJustAsIfItWereWrittenOut` compares every answer with level 4's, through imports, backlogs, joins, restarts and the archive. Three tests beside it hold the room, the week and the order of giving way.
