# A check of cold sessions' waits, and of fifteen other changes

A model that wrote none of these changes did this check.

## Frames that wait for a cold session (bf81e9cb)

The whole simulation passed on 9871107a, and again with the fix below. The other cases ran on a shard's own code, since they take days.

| Case | Result |
|---|---|
| A shard stays shut for five or nine days, and a grace ends meanwhile. | The frames wait, a stranger's expires, and the hold ends at the opening. |
| Kept frames take a twelfth of the room. | The cold session's expire, and a live one's go on waiting. |
| The session is answered, removed or erased. | No frame waits after four days, and the session goes cold again or ends. |
| Three simulated nodes leap and restart three times. | The answer delivers all frames. |
| Old logs are replayed. | The tests of formats and of the shard pass. The only changed rule of a shard is of level 6. |
| Another meter at the address is erased. | **Its frame could be delivered later**, which is [fixed](../bugs/renewal-undoes-an-erasure.md). Its bytes stay, which is [listed](../bugs/neighbours-wait-keeps-erased-frames.md). Both also showed beside a live session. |

By a reading of the code, any guess at its address now thaws a replaced session whose AppSKey is in doubt. A stale list that names it then has it accepted for seven days. A stranger's frame from before the lapse did that already.

## The other changes

All were read, and no bug was found in them.

| Changes | What was run |
|---|---|
| c97b1982, e1acfffb, cea2dbee, f53f07b8, 52a09c61, 7e5f82fe, 64c4e087, 8c828649, a3e02d78, 6fa99bc4, a5c2d668 | Each one's tests failed with the core of its fix taken out. |
| 048fb3be, e591d6ff | Their scripts `notes-in-a-bucket` and `repeated-set-shuts-out-readings` passed. Neither was run without its fix. |
| e591d6ff's test of `tail` | It is stricter: it demands the whole message, where it looked for one word. |
| 39cbddcf | It changes only a rig, and the shard's tests pass. |
| 1f65f689 | It now has `TestAStreamWithCursorsGoesOnPastAReadingInDoubt`, which failed without it. |

The scripts `stop-for-a-queue-stalls-all-forwarding` and `skip-passes-sound-readings` passed too. No new case was tried on real processes.
