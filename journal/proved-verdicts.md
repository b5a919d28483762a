# A verdict claims only what is proved

## The problem

Six known issues were verdicts that claimed more than a shard knows. Each had a proof that no rule gives the right word in every case, since two histories make the same report.
One of those guesses also lost data. A frame with a low counter and the present time was taken for a restart, and closed its meter's old counters. A meter that `sync` had loaded at 8,000 delivered all 100 frames of an early backlog with true times, and none when its station dated them now.

## The options

| option | result |
|---|---|
| A better guess from the time of day | Three were tried earlier, and [each](bugs/young-synced-restart-unnoticed.md) moved the mistake. |
| More digests | [3.5 GB](bugs/U3-restart-called-used.md) at 27M meters, to see 16 counters back. |
| Refuse a verdict to every copy without its tag | [180 true copies](bugs/U2-counter-reused-within-a-second.md) lose theirs for each one that is mended. |
| **Say only what is known** | Chosen, at level 5. |

## The rules

- Every open counter is delivered, whatever its frame's time.
- `counter_reset` needs a stored digest or mark that differs. The session's flag no longer passes that word on to other frames, since a late copy from before the restart would get it too.
- A frame whose counter is open only to kept frames gets the new reason `only_if_kept`.
- A verdict that rests on under 28 bits of the tag is `presumed`. That is the top bit of the stored reason. Working it out when a verdict is read would have needed no stored bit, but a verdict does not have its profile, and the tag's place depends on that.
- Counters below the one that a new meter was registered with never count as lost. With no counter given, the first reading stands in.
- The leader names a meter after one proved restart, or three live frames with closed counters. It takes a frame for live if it is within a minute of the freshest reports. That is a guess from the time of day, but it decides only a hint, which gives both explanations.

## What was not done

The plan was to count no loss below whichever reading comes first, and to delete the horizon. But stations send their newest frames first, so the gaps in the backlog of a rejoin would have gone uncounted.
The horizon therefore stays, as a bound on the accounts alone. No delivery reads it any more. The four bytes beside it are needed only to replay level 4.

The pack's index read a verdict's reason by itself, and would have filed presumed copies among the failures. It now uses the one parser.

## The tests

The six expected failures demanded what nobody can know, so each was replaced by one that demands a true statement. `TestNoTimeOfDayClosesASyncedMetersCounters` replaces three that demanded the guess.
