# Five limits of resending, looked at again

**Who found them.** Models, as they read the manual and the journal for limits that lose readings. Each was judged here by reading the code, and none was run again.

| the limit | what was found |
|---|---|
| An agent that is killed within about 15 s of the loss has not stored its acknowledged reports. | It stands. The agent cannot tell a lost cluster from a slow one any sooner, so only writing every report to flash would close it. `status` calls the station `partial`. |
| A restored cluster refuses reports until every meter is imported, and a spool can fill first. | It stands, with `--force` as the way out. Joins and overlapping lists no longer move that moment. Shards now know which sessions have been put again, so one could take just those sessions' reports. That is not built. |
| A session that began and ended after the backup is lost unless its keys are imported. | It stands, since nothing else has those keys. Importing them beside the next session reset the meter's settings, which `restore-resets-rejoined-meters.md` mends. |
| A reader that the backup does not know misses what all the known ones had. | It stands. Leaving every counter open would mend it, at the price of repeats for each reader that ignores `in_doubt`. |
| A report with an uncertain time is lost to a removal that is repeated with `--at`. | It stands. A table that has the reading shows that it was in time, and a disabling now goes by that. A removal does not, since its keys may have leaked, and another frame could take that counter. |
