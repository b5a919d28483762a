# A check of verdicts, open counters and figures at level 5

The tester was a model that wrote none of the code.

## Finds

- [One late reading after a rejoin counted up to millions as lost](../bugs/late-reading-after-rejoin-counts-millions.md). Fixed.
- [A meter that counted again was delivered and missing at once](../bugs/restart-below-import-missing.md). Fixed.
- [An open first import made every plain meter overdue](../bugs/open-import-makes-plain-overdue.md). Fixed.
- [A backlog had its meter named as restarted](../bugs/backlog-names-meter-in-quiet-shard.md). Fixed.
- [`interval-changes-in-unused-session` needs only one rejoin](../bugs/interval-changes-in-unused-session.md). It stays listed.

## The changed tests

| test | verdict |
|---|---|
| `U1-restart-or-backlog`, `restart-taken-for-backlog` | Sound. They demanded opposite verdicts on reports that cannot be told apart, and the new tests try more times and counters. |
| `U3` | Sound. It demands the verdict, and the naming with its count. It fails if no meter is named, and if every frame counts as live. |
| `U2-counter-reused-within-a-second`, `true-copy-called-too-damaged` | Sound. Each now demands a true statement, and another test holds `presumed` both ways. |
| `repeat-overtakes-kept-frame`, and `kept_test.go` | As strict. They demand the new reason, and still the reading. |
| `U7-rescued-too-high` | Sound. It demands the exact figure within the ledger, and the exact bound beyond it. |
| The guesses of a restart, in `restart_test.go`, `holes_test.go`, `lateimport_test.go` and `shard_test.go` | Sound at level 5. Level 4's guess is now held only by the frozen logs. |
| `TestCountersFromLongBeforeSyncAreNotLost` | Stricter. A property test has the exact figure. |
| The shard's rig, which asks for a handover | Milder. With the default, 12 tests fail, on counters that they expect closed or rows that they expect freed, and the rest pass. The property test of promise 3 now draws both. |
| The fault tests, which asked for a handover | Milder. Their fleets and households now take the default. |
| The simulation, which hands over half of its meters | Sound. It owes the other half's readings, and has a planted bug for them. |
| Two reboots in `lab/play` | Stricter, by one reading. |

No promise was narrowed, but for the word `counter_reset` on frames that prove no restart.

## What found nothing

- On three real nodes, 200 open first imports lived through eight rounds of removals, erasures, disablings, corrected EUIs and twins, and each node was killed once. Stations sent every frame again in each round. All 3,580 counters were delivered once, and none counted as lost.
- The chains of events above gave an exact `missing` in all other cases.
- By reading, every trial of an open counter is paid for or is only a lead, so more open counters cannot pass the risk cap.

Accepted losses, restores on real nodes, calls that fail halfway and the arrears of a session that has gone cold were not tried.
