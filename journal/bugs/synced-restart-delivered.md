# A synced meter's restart went unnoticed, and ruined the accounts

**Found** by a model that tested counters on 03410128, as real processes.

**How it showed.** Ten meters that `sync` had loaded at counter 371,735 began again from 0. Their frames were delivered, and 3,717,300 readings were counted as lost.

**Cause.** [An earlier fix](sync-overtakes-backlog.md) leaves all counters below such a session's open, and only a frame with a closed counter was examined for a restart.

**Fix.** At level 4, a frame over 704 counters below a session's first reading is examined too, by [the same rule](U1-false-counter-reset.md). If it shows a restart, those counters close. Opening only a week's counters would have lost the backlog of a meter that sends often.

**What came next.** That rule missed young sessions, and [a later fix](young-synced-restart-unnoticed.md) replaced it.

**Test.** `TestASyncedMetersRestartIsToldFromItsBacklog`.
