# A pending session lost its formats when its meter joined with new firmware

**Found** by the simulation, at seed 9300254 of `TestSingleFaults`, in the release's last check. It failed about one of 5,000 runs.

**How it showed.** Two meters used their pending sessions while their station was offline. They then joined again with another header, and a list brought those sessions. The backlog's 11 readings got the verdict `bad_tag`, and never came.

**Cause.** 0e1116240, the fix of [another bug](unused-offer-gives-old-settings.md), had a pending session follow the settings that a join brings. One that had yet to be heard had proved no format, so it lost its own. Release 0.6 does not have this.

**Fix.** A pending session again follows only a change to a live session, as in 0.6 and as docs/meters.md says. That other bug stays fixed without it, since the look-up now knows a removed meter's offer by the session beside which it stood.

**What else was considered.** The pending session could take the new formats beside its own, as [a replaced one does](right-list-misses-rejoined-meter.md). But it may become current, and would then pass two formats of one length on to its successors and to exports. So a list that both corrects a header and brings a join must name the pending session too, or be followed by `meters set`, as in 0.6.

**Tests.** `TestAPendingSessionsBacklogOutlastsFirmwareThatComesWithAJoin` in `internal/core/registry` fails without the fix. That seed, the other bug's test and its script all pass with it.
