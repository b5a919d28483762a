# A corrupt node that did not survive an accepted loss exits

**Found** by a model, as the rest of [a tester's find](corrupt-node-called-given-up.md). It is open.

**What it takes.** A node joined, or returned empty, after an accepted loss. Its `topology` and `history` are then both damaged. It exits, names the file, and catches up once it is started on an empty directory.

**Cause.** Only those files tell its data from that of a history which was given up, or of a rival that was accepted across a partition. Such data could overrule the survivors'.

**Considered.** To discard the data unasked could delete the last copy of the lost readings. A third copy of the name would be damaged with the other two.

**Test.** `TestACorruptNodeThatJoinedAfterALossCatchesUp`, which is expected to fail.
