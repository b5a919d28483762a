# `meters history --since` listed delivered readings as lost

**Found** by a model, as tester. Of 40 meters whose last stored reading before the period had come late, 14 to 17 had a gap of seven readings that had all been delivered.

**Cause.** To see a gap at the period's start, the search went back until it had one earlier reading. It took that for the one with the highest counter, although it was only the last to be stored.

**Fix.** The search goes on until it reaches a segment that was written before the latest time at which any earlier reading that it has found was heard. No reading that was heard later can lie further back. A time that is a guess does not count. If the search runs out of time before that, the history says that it is incomplete.

**Cost.** One more segment is searched as a rule, and after a late reading those since it was heard.

**Test.** `TestSearchFindsTheEarlierRecordThatWasHeardLast`, and the script of this name.
