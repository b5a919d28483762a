# A refund for damaged MICs

## The problem

The simulator called every damaged copy bad. A real radio's CRC passes some, and each costs one of `plain`'s trials if it comes before a clean copy. These are of a million damaged copies of 55 bytes, counted over 20 million, with a header that still leads to the meter:

| damage | only the MIC's last two bytes | elsewhere in the MIC | in the rest of the frame |
|---|---|---|---|
| `bytes` | 4 | 0.5 | 7.6 |
| `symbols` | 1,119 | 4.5 | 19 |
| `fading` | 283 | 1.8 | 22 |

At 30,000 readings a second with 12% damaged, 3,930 damaged copies a second come before any clean one. So `symbols` makes 4.4 failures a second in the MIC, and 0.075 elsewhere. The whole cap buys 0.113.

We reproduced it on three nodes. One shard and a storm make a minute stand for over an hour of twelve shards in fair weather:

    reweave sim run --profile plain --scenario storm --model symbols --rate 30000 --duration 60s --meters 300000 --shards 1 --seed 4201

| of 1,215,813 readings with a clean copy | not delivered by the run's end | over 10 s late | longest wait |
|---|---|---|---|
| Before | 317,108 | 295,149 | 54 s |
| After | 0 | 0 | 0.9 s |

`TestDamageThatTheRadioMissesDelaysNoCleanFrame` plays those rates to one budget of twelve for 20 days, with strangers and a day of regional storm. Without refunds, `symbols` stops a clean frame after 29 minutes. With them none waits, at a risk of 0.00065 a year.
We had expected `bytes` to empty the bucket too. With strangers it needs 0.060 a second, where the bucket and its half of the surplus gave at most 0.064. So it would have lasted in fair weather with no tagged meters. `plain` now also gets the half that far searches have no room for, which was thrown away.

## Options

A *body* is a frame without its MIC. A failure whose body is right was no risk. The difficulty is that any sign of that is also a sign to a forger.

| option | finding |
|---|---|
| A larger share | The need is 40 times the cap |
| Wait for other copies first | It delays every clean frame, and 30% have no other copy |
| Refund whenever the MIC is near, mark the counter, and charge 64 for later failures there | Sound only while no mark is lost. After a restore, each body that was found near gives a free guess at far better odds. And in a storm, second failures cost more than the cap |
| The same with one bit, so that later failures cost 2 | Exact, and has no lumps. But a restore adds twice all that was spent since the backup, which has no bound |
| After a restore, take all counters for marked until a meter has moved on by 32 | A station can replay true frames to move it on, and meanwhile the buckets empty |
| Test another bit in each history | Two restores of one backup choose the same bit |
| Give a meter one refund with each delivery, in the leader's memory | Forgetting is then safe. But 5% of frames follow a loss, and after an election all lack one for 15 minutes |
| Mark only after a refund | The room that marks take then shows the outcome |
| **Hide the refund in noise** | Chosen. A lost mark then costs 3%, and not a factor |

## The rule

The code is `verify/refund.go`. Let *q* = 31/32 and *g* = 1/*q*. Let *N* be the most tests that a counter can have had, which is 2 for each history.

- A failure that a match would have made a delivery costs *g*ᴺ trials, unless it gets a test.
- A test costs 32 *g*ᴺ if the MIC's first byte is wrong and a secret draw, of one in 32, says so. Otherwise it costs nothing.
- Whether a failure gets a test, and the mark that it leaves, do not depend on its MIC.

A first frame after an import gets a test only while its bucket is not low, and its station owes less than a lump. Without the latter, 10,000 wrong keys gave some of eight stations several lumps, and 67 of the next 1,000 sound meters waited.

## The proof

Assume that AES-CMAC and the draw are random functions of the body and counter, and of the whole frame and counter. A station may know every true frame, and see every charge, mark, verdict and reading.
We must show that each believed trial of a wrong body is charged, on average, at least 2³² times its chance of matching. Summing over all trials then gives

    expected wrong deliveries ≤ 2⁻³² × expected charges ≤ 2⁻³² × what the buckets were given

and the last is what docs/risk.md adds up. A frame is tested only while its bucket holds the whole lump, so no charge goes unpaid.

1. **What a test tells.** Fix a wrong body. Suppose that no value of its MIC's first byte has a chance over *c*/256, given all that the station has seen. At first *c* = 1.
   No charge has the likelihood 1 for the byte that was sent, and *q* for every other, so it raises no chance by more than 1/*q*. A charge rules out that byte, and raises the others by at most 1/(1 − *c*/256), which is at most *g* while *c* ≤ 8.
   So after *n* tests, *c* ≤ *g*ⁿ. That holds up to *n* = 65, and the code stops at *N* = 64, which is 30 restores.
2. **What other failures tell.** Their charge does not depend on the MIC. Each rules out one value in 2³², as it always did. All the trials of a year, spent on one body, raise its odds by 0.1%.
3. **A trial with no test** matches with a chance of at most *g*ᴺ 2⁻³², and costs *g*ᴺ.
4. **A trial with a test** follows at most *N* − 1 others, so it matches with a chance of at most *g*ᴺ⁻¹ 2⁻³². It costs on average 32 *g*ᴺ × 1/32 × (1 − *c*/256), which is at least *g*ᴺ *q* = *g*ᴺ⁻¹.
5. **The same frame again** has the same draw and the same MIC, so it is no new trial and tells nothing new.

It remains to show that *N* bounds the tests of one counter, under one address and network key.

| event | why there is no further test |
|---|---|
| Time | A mark is dropped only when its own session is seen to have left the zone, and a session's next counter never falls. A removed session's marks stay. With no room for a mark there is no test |
| A failover | The mark is in the same step of the log as the charge, ahead of the report's acknowledgement. If that step is lost, so is all that a station could have seen of it, except in the old leader's metrics |
| A split | Both children get all marks, and each drops those of the other's addresses |
| Kept frames | A look makes no test. A frame keeps a receipt for its paid trial, since each new leader would otherwise pay again for 72 hours of them. A forged receipt fits once in 32,768 times, which adds 0.003% |
| The second pass | It tries an intact frame as if it had just come, against the same marks |
| An upgrade | There is no test before level 5, so no earlier program meets a mark |
| A restore or an accepted loss | It can forget marks and reopen counters, so each history may test a counter twice. The topology lists the *h* histories that came after the first, and *N* = 2 (*h* + 2) if *h* > 0. That allows for one that it does not list, so any two restores are covered. Each further unlisted one can add 6.6% to the risk. So can a restore from level 5 to a backup of level 4, until that is made final |

The proof is about paid trials. What a station can learn of free ones is in [its own entry](bugs/verdicts-confirm-a-guessed-mic.md).

A tag begins with the same MIC, so step 3 is for its trials too, and they cost *g*ᴺ times 2⁻⁵². Our first version forgot that. One tested body would have let a station spend the candidates' whole bucket at the better odds.
Tagged frames lose no income, because `plain` gets only what the candidates' bucket has had no room for. But it buys 6% fewer trials in a shard that makes tests, and 18% fewer after a restore. In `sim score` on a storm of 100,000 random readings with `--noise 0.1`, the latter took `lean` from 21,654 recovered to 21,649.

## The check

`TestAStationThatSeesItsChargesGainsNothingByRefunds` runs the real code with MICs of 11 bits, of which a test looks at 5. The station sees each charge, keeps the bodies whose guesses were free, and tries their other 63 endings.
The table has its wrong deliveries, as a multiple of those that it was charged for. The standard error is 0.018 with `-forgeries 3000`, as in the first column, and 0.06 or more in the others.

| the station guesses | as built | with no marks | with marks not saved | with no draw |
|---|---|---|---|---|
| Until it is charged | 0.97 | 1.6 | 0.9 | 1.9 |
| On, after a free guess | 0.99 | 1.1 | 1.1 | 31 |
| With an election after each guess | 0.98 | 1.5 | 2.2 | 2.0 |
| With a split after each | 0.96 | 1.6 | 2.3 | 1.9 |
| With a delivery after each | 1.00 | 1.5 | 1.0 | 2.7 |
| On, after six tests in three histories | 0.95 | 1.0 | 1.0 | 2.7 |

## What is left

- Meters in step at one address pay for each other's damaged copies, 12 a second under `symbols` before the share that is in step. With unrelated counters that costs 0.005 a second. The simulator begins a fifth of its meters beside a wrap, so at 27 million it would cost about 0.13, by arithmetic, and drain the buckets within a day.
  Two thirds of those copies come after the clean one, and now cost nothing. A copy that differs from a verified frame only in its last two bytes, and whose ciphertext proves it to be that frame, skips all trials and gets that frame's verdict.
  Of the rest, each meter in step now gets a test, where only the first did. That spares the sender's trial when it was second in line, so the cost is about 0.04 a second.
  That much is a real risk. We considered not believing a match while the MIC is near for a neighbour. A true frame would then wait, once in 256 times for each neighbour in step, or once in 65,536 with a test of two bytes.
- `symbols` takes about four fifths of all income at 27 million meters, before any repair.

[Repair](plain-repair-risk.md) uses the same proof.
