# A restored cluster forgot its stations

**Who found it.** A tester, which was a model, found it while it tested the operator's tools among the fixes after 94be405.

**How it showed.** After a restore, `status` was healthy with no station connected. `rotate` took its next step, and cut off a station that had not been renewed.

**The cause.** A backup had no roster, and an empty roster says that nobody is missing.

**The fix.** The backup's head has the merged rosters of the nodes that answer, and the restore gives that to each new node. The time from the backup to their start counts as an outage, for which no station is blamed. It costs about 150 bytes for each station. 94be405 ignores the field, though it refuses a head of over 8 MB, which takes some 50,000 stations. A backup cannot know a holder that first connected after it, and one by 94be405 knows none.

**The test.** `commands.TestARestoredClusterMissesTheLostOnesStations`.

**Open, as `restore-forgets-later-holders`.** The backup is the same whether or not a holder connected after it. Yet a rotation must wait in the one case, and go on in the other. `commands.TestARestoredClusterMissesAStationThatFirstConnectedAfterTheBackup` is the expected failure.

**Fixed later.** For 30 days after a restore, a rotation takes no step that could cut off a holder without `--force`. The expected failure asked the cluster to name a station that it never saw. `TestARotationCutsOffNoStationThatFirstConnectedAfterTheBackup` replaces it.
