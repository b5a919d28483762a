# The repeat of an erasure that came within 30 s of another spares guessed readings

**Found** by the model that fixed [`repeat-takes-guessed-backlog`](repeat-takes-guessed-backlog.md), as that fix's cost. Another showed it on the registry's model. It is open.

**How it shows.** A meter is erased, returns, and delivers a reading and then one whose time is a guess. It is erased again within 30 s of the first time, and a loss undoes just that. After the repeat, the guessed reading is still served.

**Cause.** The shard takes the repeat for that of the first erasure. If a fast clock dated the first, the 30 s are longer by its error.

**What was considered.** Undoing the fix would lose a returned meter's readings in a far likelier case, which takes only one erasure.

**What was tried.** Each of these was a throwaway change, run on the registry's model. Each ended the expected failure, and lost a returned meter's reading in `TestARepeatedErasureTakesNoMoreGuessesThanTheFirst`.

| rule | why it loses a reading |
|---|---|
| A meter that returned before the repeat's time has had a second erasure. | A meter can be registered again before the first call has ended, and so before the time in the admin log. |
| The repeat takes a delivered reading whose guess is no later than its time. | The test passed with true guesses. With a gateway whose clock is an hour behind, later readings have such guesses too. |

Taking only the guesses that lie between the two times would spare a slow gateway's in both cases, so that was not built. A fix needs the time at which each reading came, which the feed does not have, or an admin log with the shards' own time for the erasure.

**Test.** `TestTheRepeatOfASecondErasureTakesTheGuessesFromBetweenTheTwo` in `internal/core/registry` is an expected failure.
