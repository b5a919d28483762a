# Storing an erasure's times once

**The problem.** A tester, which was a model, found 14 bugs of erasure in release 0.6, and the known issues had ten more. Most had one of two causes. A time of day was derived from a shard's clock, or a restore or a sealed shard repeated an erasure without knowing its keys.

**The model.** `registry.TestAFrameIsWithheldJustIfItPrecedesAnErasureOfItsMeter` says that a frame is withheld if, and only if, it was heard before an erasure of the meter that then held its keys. It runs the real registry and shards through returns, joins, handovers, repeats, restarts, a split and both kinds of restore.
With `-erasure-level 5` it fails, and so do the stories of seven scripts. The three on records pass there, since their mend needs no level. It also found four mistakes in the mend itself, all in a repeat that finds no row.

**What was chosen.**

- The shard that has a meter's rows works out one `ErasedKey` for each of its keys. Its marks, its sealed ancestors and the backups' record all take that.
- A handover's row has its time of day, by the earliest clock as the step was sent.
- `isErased` decides for every frame, whether live, kept, rebuilt or read again. It replaces three functions and their callers' own combinations.
- Places and epochs still decide wherever they can. A time of day limits an erasure only where there is no place: for a repeat in an open cluster, and for a handover that ended no epoch.

**What lost.**

| option | why |
|---|---|
| Marks alone, with no epochs | It narrows two promises under wrong clocks. |
| Keeping an erased meter's rows for as long as its erasure is listed | It mends `suspended-pass-outlasts-a-claim`, but keeps the EUI in the tables for longer, and three tests say that it must go. An old searched frame is now left to the marks if it may precede one. |
| Counting each handover as an erasure in an emptied shard | The model showed that an heir's guesses were then flagged for no reason. |
| Refusing `--at` in an open cluster | An accepted loss would have had no safe repeat. |

**Costs.** The rules need level 6. A head has section 22 if an erasure has a limit. A result and a record have about 40 bytes more for each key, so a call may now be refused above about 130,000 sessions in one shard. Each round takes one more commit in a cluster that has split. A report's path is the same where nothing has been erased.

**Other leads.**

- One clock that was 300 ms ahead turned late erasure off for the other nodes. Their reports are now judged by the latest clock, if their shard has a mark at their address (`shard.TestOneClockThatIsAheadLeavesAnErasureWhole`). A damaged address, or a key that comes later, still needs the clocks to agree.
- `handover-overtakes-an-epoch` is mended by the report's time, within 10 s of the handover on the shard's clock. The handover has the earliest clock, so no constant error costs the heir a reading.
- `suspended-pass-outlasts-old-erasure` stays. Dropping each report from before any forgotten erasure of level 4 would lose others' readings with no suspension, and such an erasure has no time of day to make a mark from.
- A meter that is erased over three days after its removal has no row, so nothing ties it to its keys. The manual says so, and the two-shard property test excuses only that.
- The two simulated leaks of the patch that was taken out were [traced later](bugs/erasure-takes-heirs-reports.md).
- `appeal-outlasts-erasure` and `elections-restart-an-erasure` stay, and were only read. An appeal names no address, so an erasure would have to drop those of all meters, and with them their readings. A call could outlast an election only if the log told the new leader whose tickets had changed which meters.
- With narrower excuses, the simulation showed one more bug of 0.6. A handover's cover took the heir's unexplained verdicts for as long as earlier copies were held. Those say that they follow it, and are now spared (`shard.TestAnErasureSparesTheHeirsVerdictsWhileCopiesFromBeforeTheHandoverAreHeld`).
