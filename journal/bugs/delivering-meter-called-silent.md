# A meter with a stale or pending session can count as silent, and its readings as missing

**Found** by a model, as a tester of release 0.6.

**What it takes.** Plain use, by the section "Following joins". A nightly import has a stale session, or a meter uses its pending session before that is made current.

**How it showed.** All 780 readings are delivered. Yet `report` has 60 silent meters and 330 missing readings, and `status` raises `meters_silent` with the risk `losing`. The next import ends the silence, and mends the figures of the pending sessions. The 240 readings that came while a stale session was current stay missing for good, though `meters history` has none missing.

**Cause.** Each session has its own beat in `internal/core/shard/stats/schedule.go`, so the current one goes on owing while another delivers. `handOverSilences` in `internal/core/registry/silence.go` does not take that back when a replaced session returns.

**Fix.** From level 6 a meter has one beat, which is its current session's. A replaced or pending session notes each run of its readings as a hearing (`stats/hearings.go`). Each second its leader passes those on (`Registry.PassHearings`). The current session moves its beat to the hearing, and counts as unheard only the slots that the other's counters leave. A pending session gives up its own beat once the current one has been told.

The property test found a second way. An import raises the counter while a station holds the readings, and the backlog then has a pause in it. The pause was not counted, and the meter was silent though it had just been heard. Such a reading now counts the pause, and moves the beat.

The first version passed hearings on only each second. `TestReadingsThatWaitedForARejoinsKeysAreNotMissing` showed that a removal in between counted them twice, or not at all. So a removal now passes them on first, and a session that becomes current takes its own.

**Also considered.** Stopping the current session's beat in favour of the pending one fails, because each nightly import starts it again. Counting the other session's readings as belated mends the sum, and leaves the meter silent.

**Cost.** A note takes 35 bytes and an index entry, only in the sessions concerned. While a shard has hearings, its leader runs up to four batched commands a second in each shard that they touch. That was not timed. The commands `hear` and `hearings_passed` are new.

**Not checked.** The property test delivers each backlog in order, as a station does, and hears a session once before it spools any of its readings.

**Test.** `TestAMeterMissesJustTheReadingsThatNeverCameWhicheverSessionIsCurrent` compares the figures with a naive count through losses, pauses, backlogs, rejoins, pending keys, stale imports and passes that fail halfway. The script is `TestFinds/delivering-meter-called-silent`.
