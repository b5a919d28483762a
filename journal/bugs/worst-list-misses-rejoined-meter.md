# The worst-served list left out a meter that missed readings and then joined again

**Found** by a model, as a tester of release 0.6, in a browser.

**How it showed.** Two meters each missed 21 readings. The one that went on in its session was fourth in the list. The one that joined again was not in it.

**Cause.** A meter's trouble counted only gaps in its counters, and no gap spans a join.

**Fix.** From level 6 a session keeps a note of the readings that were unheard before its counter 0, or before its pending successor's. They count as lost in its trouble until 128 counters have displaced them. A backlog of the earlier session clears them through its [hearings](delivering-meter-called-silent.md).

**Cost.** The note takes 35 bytes and an index entry, only for a meter that missed readings before a join. In a shard that has any notes, the survey looks each session up among them.

**Test.** `TestReadingsThatWereMissedBeforeARejoinCountAmongTheWorstServed`.
