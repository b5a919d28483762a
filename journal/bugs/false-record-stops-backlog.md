# A false record in a spool stopped its backlog for good

**Found by** a model that read the agent's code while it tested db888d70.

**How it showed.** Junk passes [a record's check](spool-damage-costs-a-page.md) in about one damaged page of a hundred. With such a record put into the network server's spool, no frame behind it was sent.

**Cause.** The outbox took every error of an offer for a passing one, and offered the same report again. The cluster's uplink refuses a frame of over 255 bytes, and the server's refuses whatever is no datagram.

**Fix.** Both give `client.ErrMalformed`. The outbox counts such a report as rejected, and goes on.

**Cost.** None was found.

**Test.** `TestJunkThatPassesForARecordHoldsUpNoBacklog` in `internal/station`.
