# `restore --kafka` never finished on a thin link

**Who found it.** A tester, which was a model, suspected it as it read the forwarders of 2aa58fba.

**How it showed.** Against a fake broker, reading one partition at 512 kbit/s, or twelve at 4 Mbit/s, gave no record and failed after 30 s.

**The cause.** The guess was the length of the cursors' topic, but the timeout is for each fetch. One could be 1 MiB a partition, and the client begins it again if it has not arrived in 15 s.

**The fix.** After 30 s without a record, a restore asks for 64 KiB at a time, and waits 30 s more. Both cases then took under a minute. A broker that is down is reported 30 s later. The link must still carry one of the forwarder's batches in 15 s.

**The test.** `kafka.TestARestoreAsksForLessIfNoLargeFetchArrives`.
