# An agent never makes a deleted spool folder again

**Found** by a tester, which was a model, on ec14d8fc. Release 0.6 has it too.

**How it shows.** Someone empties the spool's directory while the agent runs with no backlog. For 35 s the log has no warning, and `/readyz` passes. In a later outage of the network server, all its 100 frames were lost, though the disk was sound.
If the directory itself is deleted, reports for the cluster are lost too, until the agent happens to make it again for its remembered reports.

**Promise.** docs/station.md, "Faults": a deleted spool file costs only the reports that it touches.

**Cause.** Only `spool.Open` makes the folder. `Spool.write` then fails for each new segment.

**Fix.** Before it begins a segment, a spool looks for its lock file. If that has gone, it makes the folder, locks it again, and saves its clock anew.

**Test.** `TestASpoolsDirectoryIsMadeAgain`, and the script of this name.
