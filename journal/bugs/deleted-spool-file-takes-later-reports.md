# A deleted spool file takes the reports that come after it, uncounted

**Found** by a tester, which was a model, on 6ff2c944. Release 0.6 has it too.

**How it shows.** Someone deletes the spool's files in an outage, which goes on for 40 s. The agent lost 281 readings that it heard afterwards, and counted 1 or 2 as `turned_away`. By the code that goes on until the file would have reached 128 KiB or more.

**Promise.** docs/station.md, "Faults": a deleted spool file costs only the reports that it touches, and the agent estimates how many are lost.

**Cause.** The spool goes on appending to its open file, even after `Spool.read` has found it gone. `countVanished` leaves out the reports that are still held, and then writes the whole segment off, so later losses are not counted.

**Fix.** Each second, and at a read, the spool looks for the file that it appends to. If it has gone the segment is sealed, so it takes a second more of reports. Those that memory still holds are counted if they are never acknowledged.

**Test.** `TestADeletedSpoolFileTakesNoLaterReportsAndItsOwnAreCounted`, and the script of this name.
