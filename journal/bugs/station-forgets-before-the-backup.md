# Backups were further apart than a small gateway remembers

**Found** by a model, in two figures of the manual. A gateway with 64 MB that hears 170 reports a second remembers nine minutes, and backups were 15 apart. So the loss of the site could lose acknowledged readings with every default in place.

**Fix.** The default is five minutes. A station must reach back over the interval, the time that the next backup takes, and the minute that a restore asks for besides. That leaves three minutes for a backup, which took 35 s at full size.

**Cost.** At 27 million meters a backup is 3 GB and 59 s of CPU, so they now take 10 MB/s and a fifth of a core, where they took a third of that. The place holds 37 backups, where it held 29.

**Also considered.** The agent could write all that it forgets to its spool, but that would wear the flash of just those gateways that are cheapest. The scheduler could follow what the stations say that they remember, but one misconfigured agent would then have the cluster back up without a pause.

**What no default can mend.** A station's memory is finite, so a scheduler that stays down, or a link that needs over three minutes for a backup, still outruns it. `backup_stale` says so.
A schedule stores its interval and not who chose it, so one that release 0.7 set up keeps 15 minutes until `backups setup --every 5m`.

**Test.** `backup.TestABusyGatewayWithLittleMemoryReachesBackToTheBackup`.
