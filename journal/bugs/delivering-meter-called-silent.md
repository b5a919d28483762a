# A meter with a stale or pending session can count as silent, and its readings as missing

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** Plain use, by the section "Following joins". A nightly import has a stale session, or a meter uses its pending session before that is made current.

**How it showed.** All 780 readings are delivered. Yet `report` has 60 silent meters and 330 missing readings, and `status` raises `meters_silent` with the risk `losing`. The next import ends the silence, and mends the figures of the pending sessions. The 240 readings that came while a stale session was current stay missing for good, though `meters history` has none missing.

**Cause, mostly from reading.** Each session has its own beat in `internal/core/shard/stats/schedule.go`, so the current one goes on owing while another delivers. `handOverSilences` in `internal/core/registry/silence.go` does not take that back when a replaced session returns.

**What would be right.** A meter owes nothing for the time in which any of its sessions delivered.

**Test.** `experiments/finds`: `TestFinds/delivering-meter-called-silent`, which is expected to fail.
