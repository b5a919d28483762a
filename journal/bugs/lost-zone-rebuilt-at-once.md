# With five replicas on six nodes, a lost zone's replicas are rebuilt with no patience

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault. One of three zones of two nodes falls silent.

**How it showed.** 11 replicas are placed anew after one `--dead-after`, and not ten. None of the manual's exceptions applies.

**Cause, mostly from reading.** `Judge.whyNotGiveUpZone` (internal/core/absence/absence.go) takes "no zone would be crowded" to mean that the rebuilt groups could outlive another zone. With four nodes left, that is so only because a dead node stays placed.

**What would be right.** Wait as the manual says, or list this exception.

**Test.** `experiments/finds`: `TestFinds/lost-zone-rebuilt-at-once`, which is expected to fail.
