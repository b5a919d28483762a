# A history counted readings that were never due

**Found** on real processes by a tester, which was a model. A daily meter sent six readings on time, and was then made hourly. Its history said "115 overdue", and `report` said 0.
A meter that was removed for 20 s and added again showed 10, with the same keys or new ones.

**Cause.** The history divided the time between two readings by the interval that the session has now. Nothing stored said which interval held then, or whether readings were expected at all.

| option | why not |
|---|---|
| Guess from the pace of the readings around it | A meter with a wrong interval looks just the same, and `report` does count its readings. A removal leaves no pace. |
| Store when each session's interval began | It costs memory for every meter, and keeps only the last change. |
| Let the reading that ends a silence carry its beginning and its interval | Chosen. It takes 8 bytes, and only in a reading for which the accounts have counted something as unheard. |

That needs level 5. Until then a history has no silence that has ended, as in the release before. A first reading under a pending session has no such note, so the replaced session's interval stands in.
If the interval changes during a silence, the history has only the later part, as the manual says.

`TestAHistoryMissesNoReadingThatWasNotExpected` covers it.
