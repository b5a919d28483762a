# The repeat of an erasure that came within 30 s of another spares guessed readings

**Found** by the model that fixed [`repeat-takes-guessed-backlog`](repeat-takes-guessed-backlog.md), as that fix's cost. Another showed it on the registry's model. It is open.

**How it shows.** A meter is erased, returns, and delivers a reading and then one whose time is a guess. It is erased again within 30 s of the first time, and a loss undoes just that. After the repeat, the guessed reading is still served.

**Cause.** The shard takes the repeat for that of the first erasure. If a fast clock dated the first, the 30 s are longer by its error.

**What was considered.** Undoing the fix would lose a returned meter's readings in a far likelier case, which takes only one erasure. The time of the meter's return would tell the two apart, but no shard stores it.

**Test.** `TestTheRepeatOfASecondErasureTakesTheGuessesFromBetweenTheTwo` in `internal/core/registry` is an expected failure.
