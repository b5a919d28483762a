# Remembered reports take the disk that unacknowledged ones need

**Found** by a tester, which was a model, on ec14d8fc.

**How it shows.** An agent has `--spool-mb 8`, and its disk has 4 MiB free. An outage needs 2 MB. The agent lost over 10,000 readings, while it kept 2.9 MB of reports that had been acknowledged.
Without the flag it lost none. Nor did release 0.6, whose remembered reports took 2.1 MB.

**Promise.** docs/resend.md: remembered reports may take all the room that the spool leaves, and the oldest give way as it fills.

**Cause.** `shelfRoom` goes only by the spool's limit, and a limit that is given is never compared with the disk. So 10 s into an outage the shelf fills the disk, and it does not give way when the spool's writes fail.

**Fix.** The shelf leaves the same reserve of the disk's free space that a spool of the default size does, whatever limit was given. It gives way each second as the spool takes that.

**Test.** `TestRememberedReportsLeaveRoomOnADiskThatIsSmallerThanTheSpool`, and the script of this name.
