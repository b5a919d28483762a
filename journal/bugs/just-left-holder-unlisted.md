# A holder that had just disconnected was on no node's list

**Found** by a model that tested the roster in backups, as real processes. 8a898b7b has it too.

**How it showed.** A second after a station and a job had stopped, `credential rotate` named neither, and cut them off. A backup at that moment lacked both.

**Cause.** A node leaves out a holder that another node was connected to when it last asked, up to a minute before. One that had left two nodes was left out by all.

**Fix.** A node lists a holder that has left it, until a status that it asked for after that shows the holder elsewhere. Clearing the flag at the disconnection is not enough, since a status that is on its way would set it again.

Reading the code showed that a backup within that minute of a node's failure could also lack a holder that was connected only to that node. So a backup now asks each node for its whole roster, at about 150 bytes for each station.
A holder that no other node had yet heard of is unknown, like [one that is newer than the backup](restore-forgets-holders.md).

**Tests.** `roster.TestAHolderThatHasJustLeftTwoNodesIsListed` and `roster.TestABackupHasThoseForWhomAFailedNodeSpoke`.
