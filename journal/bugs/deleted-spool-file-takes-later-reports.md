# A deleted spool file takes the reports that come after it, uncounted

**Found** by a tester, which was a model, on 6ff2c944. Release 0.6 has it too.

**How it shows.** Someone deletes the spool's files in an outage, which goes on for 40 s. The agent lost 281 readings that it heard afterwards, and counted 1 or 2 as `turned_away`. By the code that goes on until the file would have reached 128 KiB or more.

**Promise.** docs/station.md, "Faults": a deleted spool file costs only the reports that it touches, and the agent estimates how many are lost.

**Cause.** The spool goes on appending to its open file, even after `Spool.read` has found it gone. `countVanished` leaves out the reports that are still held, and then writes the whole segment off, so later losses are not counted.

**Right behaviour.** A segment that has vanished is sealed, and each report that is parked in it afterwards is written again or counted.

**Script.** `experiments/finds/testdata/edge/deleted-spool-file-takes-later-reports`.
