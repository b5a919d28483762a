# An agent with a full spool drops frames for its network server

**Confirmed** by a model, from a lead, with an agent and a mock server. [One sender](../one-sender-of-late-frames.md) has ended it for registered meters wherever a forwarder runs. Other frames still have only that room, and `status` says how long it lasts.

**How it showed.** With a spool of 1 MiB and a silent server, the agent counted 825 to 843 of 2,000 frames as `never_passed` in five runs. Of 200 it lost none.

**Cause.** The server's frames have a quarter of the spool. The agent acknowledges each datagram itself, and a radio cannot be made to wait.

**Why it stays.** A disk is finite, and lending the cluster's share would only move the limit, at the cost of the cluster's reports.

**Test.** `station.TestMissedFramesBorrowRoomAndShortenTheHoursOnlyIfNoForwarderWouldSendThem`.
