# Three common columns passed for Kerlink's export

**Who found it.** A tester, which was a model, found it while it tested `sync` and meter lists, against mocks of the network servers, on 94be405.

**How it showed.** A list with `mac_version` and `activation` had its `f_cnt_up` read as the last counter, so each meter lost its next reading.

**The cause.** `newHeader` took `activation` for a mark of Kerlink's.

**The fix.** Only `clusterId` marks that export, and the import says so. An export from which that column was cut is read like any list, which leaves one more counter open and loses nothing.

**The test.** `meterlist.TestCommonColumnsDoNotMakeAListKerlinks`.
