# One huge report stopped a station

**Found by** a model that tested the clients and the station agent on 94be405.

**How it showed.** A report with a `radio` of 600 KB made every node end the stream. No other report came.

**Cause.** `Offer` checked only the frame's length, and batches are counted in reports.

**Fix.** `Offer` refuses a report of over 2 KiB, so the longest batch stays under the protocol's limit. Smaller faults are still the node's to refuse.

**Tests.** `TestOfferRefusesAReportThatWouldSpoilItsBatch` in `client`.
