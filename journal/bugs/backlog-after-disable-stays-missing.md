# A backlog stayed missing after its meter had been disabled

**Who found it.** A tester, which was a model, showed it on real processes of 7ca4e8d1, while it tested the registry and the accounts.

**How it showed.** A meter was disabled or removed, and came back. All its 23 readings were delivered, but 19 counted as missing.

**The cause.** The end of a session counted its overdue readings for good.

**The fix.** At level 4 an ended session remembers how many it counted, as a replaced one does. If it is put again they become overdue once more, and if it wakes as a replaced one its backlog takes them back. That takes no memory.

**Four more cases** were known as `U7-backlog-after-a-second-put`. In each, a session that did not get the readings counted the silence, or had forgotten its count.

| before the backlog came | the fix |
|---|---|
| The replaced session was mended. | The put says that it stays replaced, so it keeps its count. |
| One call raised the old session and added the new one. | The new one inherits the silence less the counters that the call passes. |
| A pending session was heard, and then promoted. | It counts the part of the silence that its lower counters may fill, and the old one the rest. |
| The meter rejoined unnoticed, and was disabled and enabled. | The new session inherits what the disabled one left unheard, which takes that back as it wakes. |

[Three more](disable-leaves-backlog-missing.md) were found later. A mending that changes the interval or the type is part of [`U7-rejoin-changes-interval`](U7-late-rejoin-missing.md).

**The test.** `TestReadingsThatWaitedForARejoinsKeysAreNotMissing`, with and without true losses.
