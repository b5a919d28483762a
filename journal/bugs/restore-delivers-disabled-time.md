# A restore delivered what devices had sent while they were disabled

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** Five devices were disabled after the backup, and the lost cluster withheld their 50 readings. The restored one stored all of them in the table.

**The cause.** The round after the restore disabled them as of its own time, and the stations then sent what they had heard before that.

**The fix.** From level 6 on, a disabling in a restored cluster that is shut has the time of the backup, unless the session has been put since the restore. The session still delivers each reading that a table or topic has, since the lost cluster did.

**What else was considered.** Refusing a disabling with no time would stop `sync`, whose server does not know that time.

**The cost.** What such a device sent between the backup and its disabling waits as kept frames, if no table or topic has it. The cluster cannot tell those from the rest. They expire unless the device is enabled, or the operator gives the time with `meters remove --at`. The session stays in memory for a week before it goes cold.

**The test.** `TestARestoreDeliversNothingThatADisabledDeviceMayHaveSent`, `TestADeviceThatARestoredClusterHasSeenEnabledKeepsItsReadings`, and the script of this name.
