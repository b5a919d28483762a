# `status` left the network server's spool out

**Found by** a model that tested the agents on db888d70.

**How it showed.** In a fifth of the time that `status` gave, the network server lost 3,100 frames. Neither `status` nor an alert said so.

**Cause.** That spool has a quarter of the room, and keeps each frame as JSON. Its figures went nowhere, and the alert's rule left it out.

**Fix.** The agent tells the cluster the hours of the spool that would fill first, from the bytes of all that it relays, and the losses of both. The alert covers both.

**Not done.** A compact record for those frames would give three times the hours, but needs a new format that gives the server each member as the forwarder wrote it.

**Cost.** Stations of unmodified meters show about a tenth of the hours that they did, so more raise `ReweaveShortSpools`.

**Tests.** `TestTheHoursAreThoseOfTheSpoolThatFillsFirst` in `internal/station`, and a case in `deploy/prometheus/alerts_test.yml`.
