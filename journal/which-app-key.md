# Which AppSKey a late frame has

**The problem.** A `plain` frame, or one of version 1, proves only its network key. When a session's AppSKey changes, a frame from before may have the old key, if the meter really used it, or the new one, if the old was a typo. The network server's answers are the same in both stories, and do not say when the meter changed.
Five listed bugs were each a guess at that, and two fixes only moved the garbage from one story to the other.

**The rule.** A session keeps its old key, with the time at which the cluster first heard of another. Later frames get the new key, which is what the operator has confirmed. An earlier one waits, unless its tag shows its key, until a put says when the change was, by a time or a counter.
Such frames are renewed as a suspended session's are. The command says that they may wait, and `status` names a meter only if some really do.

A list that changes the key of a session which is neither suspended, disabled nor just restored is still taken for a correction. The manual has always advised that for a wrong key, and the same flags can say otherwise.

| option | why not |
|---|---|
| The old key is a mistake, as in 0.6 | It garbled all 50 readings of [disabled devices](bugs/disabled-time-comes-as-garbage.md) whose keys were really changed. |
| The old key was used until the last round that saw it | It garbled all 30 readings of [those with a typo](bugs/mistyped-key-outlives-correction.md). It also needs a time in every live row. |
| A flag for the story, with a default | [The default is wrong](bugs/confirming-a-typo-keeps-it.md) for one of them. |
| The old key was used until the suspension | After an outage that is [hours too late](bugs/backlog-takes-later-key.md). So only the operator's time will do, and not a choice of two stories. |
| Refuse a confirmation that does not say | It was not built. It would stop every script for 0.6, although most changes leave no frame in doubt, and would hold up new readings too. |
| Deliver such a frame as ciphertext | It was not built. That uses up the counter, so the payload could never reach a consumer, although the cluster has both keys. |

**Cost.** A confirmation that was right by luck in 0.6 now needs a second command, if a frame from before it is late. A confirmed session keeps 37 bytes in its shard's head until it is removed. Each reading takes three more look-ups in a map that is nearly always empty.
While a change is unanswered, all kept frames at that address are renewed.
