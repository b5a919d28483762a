# A process that was killed in an election could confirm no mark

**Found** by reading (T6). Models that tested the known bugs and replication on 94be405 showed it, as `T6-killed-in-a-vote` and `killed-together-voids-a-mark`.

**How it showed.** One node was lost, and the processes of the others were killed in the election that followed. No machine had rebooted, but up to a third of the shards waited for the lost node.

**Cause.** A mark is renewed after each sync, so the disk could hold a vote that the mark lacked. That vote might have been given on another machine, which would have heard of other lives. So the replica dropped its roster.

**Fix.** The replica keeps its roster if the process that kept the mark also wrote the last record. Each process draws a number as it opens the log. That number names it in marks and rosters, and the salts of its log files are derived from it.
The roster is now kept before any vote or entry that it covers is written. No format changes. The salts of 94be405 name nobody, so its disks are judged as before. An election costs two more writes to shared memory.

The suggested fix was to note the intended vote in the mark, and to accept exactly that. It is not safe. A candidate whose own vote never reached its disk can ask again in the same term, and name other lives.

**Test.** `TestBothVotersAreKilledInAnElection`, `TestAVoterThatWasKilledInAnElectionIsAWitness` and `TestEachRecordNamesItsWriter`. If the roster is kept whoever wrote the record, `TestMarkLeftOnAnotherMachineDoesNotCount` loses a reading.
