# The rings of counters filled small disks

**Who found it.** The fault tests of full disks, on fad90bec. The fix of [L1](L1-backlog-too-old.md) had caused it.

**How it showed.** A node with 300,000 meters on a disk of 128 MB never caught up. Its tables took 84 MB.

**The cause.** A table file has new rows uncompressed, and may grow to the tables' size in memory. The rings add 91 bytes a session to both, though they are nearly all zeros. A larger disk in the tests would only have hidden that every node's tables had grown by half.

**The fix.** A table can be sparse. Its rows are always stored compressed, which the format already allowed, and they count for nothing in the limit of the file. A whole copy takes more CPU for it.

**The test.** `table.TestASparseTablesZerosTakeNoRoomInATableFile`, and the unchanged `TestSmallDiskIsSentOnlyWhatItKeeps` and `TestStalledConsumerFillsOneDisk`.
