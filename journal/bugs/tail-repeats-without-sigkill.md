# `tail --cursors` repeated lines though it was not killed

**Who found it.** A tester, which was a model, found it on real processes of 03077ee7, while it tested the clients and forwarders.

**How it showed.** Two runs that overlapped, as from cron during an outage, both printed the same readings. After a full disk, the next run repeated a part of a batch, and joined its first line to a torn one.

**The cause.** Nothing kept a second run from the cursors file, and a batch that was partly written stayed in the output.

**The fix.** A run locks a file beside its cursors, and a second one waits and says so. A partial write to a regular file is cut off again, unless another process has written there meanwhile.

**The tests.** `tail.TestASecondRunWaitsForTheCursorsFile` and `TestAFullDiskLeavesNoPartOfABatch`.
