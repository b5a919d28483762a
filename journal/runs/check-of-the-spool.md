# A check of the spool and the pacing of backlogs

The tester was a model that wrote none of the code.

| changed test | verdict |
|---|---|
| `TestDamageCostsOnlyTheRecordsThatItTouches` | Its replacement was milder, and the promise narrower. That was a bug, and [is fixed](../bugs/spool-damage-costs-a-page.md) |
| `TestVersion1Record` | As strict: the same bytes are now read, since nothing writes them |
| `FuzzScan` | It had stopped checking version 1's result, and the records' content. It checks both again |

Reading found [one bug](../bugs/spool-thins-itself-away.md). These found nothing: the race detector, ARM and MIPS under QEMU, the agent's integration tests, and ten scripts of earlier finds.
Power cuts during thinning, faults during a paced drain, and the earlier agent against new nodes were not shown on real processes.
