# Shards waited after their processes were killed together

**Who found it.** A tester, which was a model, showed it on real processes of 94be405, while it tested replication.

**How it showed.** The nodes' processes were killed at about the same time, and one node stayed away. No machine had rebooted, but some shards waited for it.

**The cause.** The last processes had begun an election, so their disks held a vote that their marks lacked.

**The fix.** It is [the fix for a process that is killed in an election](T6-killed-in-a-vote.md).

**The test.** `TestBothVotersAreKilledInAnElection`.
