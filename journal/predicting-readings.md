# Predicting a reading

Each bit of a reading that is foreseen is an equation that repair need not spend. The predictor must know no
payload format, cost tens of nanoseconds on the path of a delivery, and survive restarts and upgrades.
Figures are mean bits not foreseen, each reading scored before it was learned.

## A sample and a batch fit, not online learning

A prototype mixed six guesses for each byte, and updated their weights with every reading (2 to 4 µs each).
Instead, a delivery now at most copies itself into a bounded sample, and a fit runs elsewhere.

| | hourly water log | every 6 hours | indoor sensor |
|---|---|---|---|
| Online mixture (the prototype) | 15.9 | 50.3 | 17.7 |
| A tree for each byte, over searched guesses | 7.4 | 41.8 | 17.2 |

A batch can afford to search: for shifts, for numbers of either byte order, and for a log whose oldest entry is
added to its base. The sample is also the saved format, so a later release may fit anything to it, and fairness
between meters is a matter of counting. A fit takes 0.1 to 0.6 s, and all refits share about 1.5% of a core.

The prototype found a second earlier reading worth half a bit. We keep the steps of ten changed bytes anyway: they give
each meter's own interval, and tell an hourly log from a six-hourly one when there is no type.

## What went wrong

| fault | how it showed | cure |
|---|---|---|
| Trees learned single meters | One meter that skipped ahead got its own leaves, and honest meters strayed into them: 18 bits for 9. Trained on 8 homes, the 6-hour log cost 47 on the others, and 61 with other totals and dates | No split may give one meter most of a side: 41.7 in both |
| Ties went to the wrong guess | A total's top byte, always 0, was taken for part of the log beside it: 18 bits in that byte for larger totals | If the sample never tells a guess from "as it was", both keep a chance: 1.7 |
| A chatty meter that came first blocked learning | Its 1,500 samples made 500 honest ones too few for a refit | Refit when the number of meters doubles |
| A fleet's clocks turn together | A calendar cost 59 bits after the hour, and an hourly log sent each quarter 113 | The sample has four tiers, which last from 15 s to 17 h. A turn that was never seen still costs that until the next fit |

We first blamed the skipping meter's harm on its share of the sample, and then on the order of the rows. Both were
real, and neither was the cause.

## Meters with no type

The test was twelve layouts with shares from 1% to 40%, among them random bytes and the same log sent hourly
and six-hourly. With types, the 6-hour log costs 41 and the rarest layout 8.4.

| option | 6-hour log | rarest layout |
|---|---|---|
| Group by the traces' values, and join groups that behave alike | 54 | 11 to 32 |
| Seed groups by differences in steps too | 50 | 38: random rows took most seeds |
| Sample all layouts equally | 55 to 63 | 9: the two logs shared one group's quota, and had too few rows to part |
| Group by how bytes change, twice over; sample by the root of rarity; three times the room (chosen) | 45 | 8.8 |

In `sim score`, four sources mixed still recover 0.7 (`lean`) to 1.2 points (`spread`) less with no types. With two
earlier readings nearly all samples have a one-reading trace, which cannot show a meter's interval. That is the
likely cause, and was not confirmed.

## Honest chances are not the best

Chances fitted to the sample make a leak look like a burst. Share recovered, `spread`, in a storm:

| floor | water | water with a leak | hourly log with a leak |
|---|---|---|---|
| 0.001 for every byte | 98.48 | 81.8 | 87.3 |
| 0.03 for every byte | 98.33 | 88.3 | 88.1 |
| 0.03 only for bytes that vary, and their neighbours | 98.43 | 88.7 | 91.0 |
| 0.015 there, and 0.015 for a rise of up to 16 (chosen, with 0.001 elsewhere; run with 0.0005) | 98.44 | 90.8 | 90.4 |

This was tuned on the simulator's leak, of 300 to 3,300 litres.

## Bytes that follow each other

A total and the newest log entry change together, and a prediction for each byte pays for that twice. `Refine` lets
a damaged copy's one byte speak for the other. Water went from 98.46 to 98.67, and with a leak from 92.2 to 93.6.
The real series gained nothing. Checksums inside a reading were left: they only help when nothing else is damaged.

## What is left to guess

| readings | bits | bits not foreseen |
|---|---|---|
| Real hourly household totals, in the Axioma W1's layout, sent hourly | 320 | 7.4 |
| The same, sent every 6 hours | 320 | 42 |
| A real indoor sensor, with most readings missed | 256 | 17 |
| Five made-up layouts that no tuning used | 160 to 320 | 5, 9, 12, 12 and 40 |

Each reading was scored before it was learned; real series are scored on their second half.
The totals are the DAIAD project's [trial data](https://github.com/DAIAD/data), and the sensor is from the
[Saint Eynard dataset](https://github.com/CampusIoT/datasets) by Donsez, Dubois, Langlais and Alphand.
`go test -bench Layouts ./internal/core/history` scores the made-up ones.
