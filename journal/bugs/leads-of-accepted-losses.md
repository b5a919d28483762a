# Leads on accepted losses that are still open

None of these is fixed. They come from testers, who were models, and from the journal.

- **An earlier session stays current after a loss and an import.** `TestAPutBringsBackADeviceWhateverALossHasUndone` meets this in 2 of its 125 mixes, when the home and the earlier session's shard both lose a join. The true session delivers all the same.
- **Two nodes that start from leftover copies of the first state form a new cluster,** and a machine that is rolled back with its memory loses writes. [Who may vote](../who-may-vote.md) shows why no rule of elections can tell such a state from a sound one. Neither was staged.
- **Not tried:** a deadline for `accept-loss` among damaged survivors, a recall of the reports that lost nodes acknowledged, `meters set` for a meter whose newest session was lost, and an erased meter's kept frames that count as expired.
