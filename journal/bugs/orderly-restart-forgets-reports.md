# An orderly restart dropped remembered reports, with most of the disk free

**Found by** a model that followed other testers' leads on db888d70.

**How it showed.** A gateway with 2 MiB of flash was restarted between a backup and the loss of the cluster. The table then lacked 4,500 of 9,300 readings.

**Cause.** Remembered reports could take only a quarter as much as the spool may, even beside an empty one.

**Fix.** They take all that the spool leaves, at a stop and in an outage alike, and a stop logs what had no room. Their files now count as part of the room, where they used to lower the spool's limit. A file is at most an eighth of the room, so they give way gradually.

**Cost.** More and smaller files on a small disk.

**Tests.** `TestAnOrderlyStopKeepsAllThatTheSpoolLeavesRoomFor` and `TestAcknowledgedReportsGiveWayToTheSpoolLittleByLittle` in `internal/station`.
