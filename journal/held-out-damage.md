# A damage model that the solver never saw

**Problem.** With no real captures, a solver tuned on nine simulated models may have learnt the
simulator. A tenth, `pulses`, was written before any solver was scored and kept out of the repository
until tuning was declared over (commit a5a04f3). The figures below are that first score. Two small
changes to the solver followed (e7fc73d, 1447256), both tuned on other models.

It differs in kind by being periodic: two to four separate hits across the frame, each one wrong
symbol, half of them with a second symbol a few bins off. No tuning model has that shape.

| % recovered, normal / storm | `lean` | `strong` |
|---|---|---|
| `pulses` | 53 / 70 | 73 / 83 |
| `symbols`, the nearest tuned model | 61 / 75 | 94 / 96 |
| ideal splicing on `pulses` (55 bytes) | 6 / 34 | |

Seeds 2001 to 2003, 10,000 readings with no clean copy each. Nothing was delivered wrong.

**Reading.** The gain carries over: on a normal day `lean` recovers about nine times what perfect
splicing could. `strong` falls furthest, by 21 points, so its figure on `symbols` owes something to
that model's damage being mostly one run. The likely cause, not measured, is that three or four
separate places are too many to locate in the time allowed, though the check bits would suffice to
solve them. `collision` (48 / 57) points the same way. That is where to look for the next gain.

**Limit.** `pulses` uses the same interleaver code as the other symbol models, so it cannot reveal a
mistake there. It is also no longer held out: later tuning was checked on two new ones
(`counters-and-habits.md`).
