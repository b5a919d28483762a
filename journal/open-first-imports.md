# A first import closes no counter

## The problem

A meter's first import closed all counters below the one in the list. But a network server's export is past the frames that stations still hold. An acknowledged frame, one counter below the imported one and a minute old, got `counter_too_old`.
[`sync` and rejoins](bugs/sync-overtakes-backlog.md) had been mended earlier. The first import was left so on purpose, lest a reading be billed by both the old system and the new. A loss is the worse default, since a consumer can drop a repeat by its counter.

## The options

| option | result |
|---|---|
| The registry puts every session from 0 first, as for a rejoin | It needs no level, but doubles the log of an import. |
| Leave only a week's counters open | It loses the backlog of a meter that sends often. |
| **The shard begins a new session at 0, unless the put asks for a handover** | Chosen, at level 5. |

A handover is just the old rule, so a nightly import may keep the flag. The imported counter becomes the session's [horizon](proved-verdicts.md), which goes to the archive with its counters. Without that, a backlog after a return counted as lost all that lay between.

Promise 3 needed no change. Only an address and key that the shard has never had begin with all counters open. A removal leaves a row or a tombstone, and a restore makes a row for each session that its witnesses name.

## The cost

**The figures here are superseded by [preludes](preludes.md).**

An imported session with a counter now takes at once what one from `sync` does: its ring and ledger, which nearly every meter soon has, and a page of 38 bytes if the counter is over 704.
In a shard that took 300,000 such meters, the heap grew by 359 bytes for each, and by 181 with a handover. Applying a put took 3.4 to 3.9 µs, against 0.9 to 1.1. Each ran twice, on shared cores.
Such a meter has unused counters, so its row stays for seven days after a removal. A recording of a frame from before the import can be delivered, once.

## The tests

`TestOnlyAHandoverClosesTheCountersBelowAFirstImport`, and `TestACounterBelowAFirstImportIsDeliveredOnceThroughRemovalsAndRestores`. The simulation hands over half of its meters, and owes the other half's readings.
The older tests of a shard, and the fault tests, ask for a handover, so they test what they did before.
