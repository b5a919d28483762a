# Paying for the repair of plain frames

## The problem

The whole cap buys 0.113 failed trials of a MIC a second. At 27 million unmodified meters, over 1,000 readings a second have no clean copy, and clean frames need half of that income or more.
So repair may fail once in 20,000 tries, the cap must hold whatever stations send, and neither clean frames nor tagged ones may pay for it.

## The rule

The code is `verify/{repair,near,price}.go`. It builds on [the refund](plain-refund.md), whose *q*, *g* and *N* it uses.

| choice | other options, and why not |
|---|---|
| Bodies are tried in turn, up to the first match | Computing all, and demanding exactly one match, makes the failures beside a true frame free. A counter must then be closed for good after two matches, which a restore undoes. One station's 50 true frames a second, with 63 guesses beside each, would give it 0.06 forgeries for each day that a restore goes back |
| An attempt is its counter's one test, and each body has one draw | A mark for each body would allow a second attempt its test, but an attempt could then take 64 marks. A draw for each MIC would tell *g*ᵐ |
| The attempt goes on after a body whose MIC was near | Stopping would save trials. But a station that lists a true frame second would see from its delivery whether the first was near, with no noise |
| At most one MIC in 64 is near | A quarter would raise every trial's price by a third for each test |
| A seventh bucket, last in line for the surplus | A share of its own would have to come from tagged frames or from clean ones |
| Repair's marks have their own room | Otherwise a storm would take the room that clean frames need for their tests |
| A failed candidate is not kept | Each later look would pay for it from the buckets of clean frames |

## The proof

Assume what the refund's proof does. A station may also choose every body, MIC, chance and copy. We must again show that each believed trial of a wrong body is charged, on average, at least 2³² times its chance of matching.

1. **What a test tells.** Fix a wrong body. Suppose that no MIC has a chance over *c* 2⁻³², given all that the station has seen. At first *c* = 1. The near set is fixed before the MIC is computed, and has at most 1/64 of all.
   No charge has the likelihood 1 for a near MIC and *q* for any other, so it raises no chance by more than *g*. A charge rules out the near ones, and raises the others by at most 1/(1 − *c*/64), which is at most *g* while *c* ≤ 2.
   That holds for 21 earlier tests, so repair makes tests only while *N* ≤ 22. A clean copy's test is the same with a set of 1/256, so the two kinds can follow each other in any order.
2. **Other bodies tell nothing,** since each has its own MIC. So a counter's test may cover any number of bodies, if it tests each once.
3. **With no test,** *m* MICs match with a chance of at most *m* *g*ᴺ 2⁻³², and cost *m* *g*ᴺ.
4. **With a test,** they match with a chance of at most *m* *g*ᴺ⁻¹ 2⁻³². They cost on average 32 *m* *g*ᴺ × 1/32 × (1 − *c*/64), which is at least *m* *g*ᴺ⁻¹.
5. **The draw is new for each new test.** It hashes the key, the counter, the body, the MICs and the copies that define the near set. Had it left any out, a station that saw no charge could repeat the draw with another near set, knowing that it was free.
6. **Nothing is free beside a match.** Each body before it has paid, and none after it is computed. A body at a used counter is only compared with the frames that were delivered lately.
7. **No charge goes unpaid.** A body is tried only while its station can pay the whole lump.

The refund's table of events bounds the tests of one counter, since repair uses the same marks and is saved in the same step of the log. The second pass makes attempts like any other.
The bucket's opening balance is 640 trials in each of at most 48 shards, or 0.000007. A shard that has never repaired stores nothing of it, so a split gives each child its own part of those 48.

## The price

The study let the bucket's level set the price, over 18 doublings. We did not take that, by arithmetic: at 27 million meters a doubling takes 35 trials, which is two hours of a shard's income.
A new cluster would spend its first days at prices that it cannot keep, and no run of minutes could show the steady state.

So the price follows the *expected* cost, which is smooth. It doubles when that has run ahead of an allowance by ten seconds' worth, and later by up to an hour's. The level sets the allowance, as its cube, and so corrects chances that are wrong.
`TestThePriceSpendsTheIncomeOnTheLikeliestBodies` plays six days to one shard of twelve, and measures the last three:

| the chances of failure that the search claims | share of the income that is spent | level, of 640 | repaired, of the bodies that fail under 10% of the time | of those that fail over 60% |
|---|---|---|---|---|
| Are right | 0.96 | 636 | 98% | 0 |
| Are a tenth of the truth | 1.00 | 299 | 98% | 0 |

### What failed

We measured these on three nodes, with water readings, `symbols` damage, the CRC and 7,000 readings a second in a regional storm.

- **Testing only where the chances said that it halves the cost.** That saved marks, but 64 of 90 untested failures had a near MIC, which the chances had thought next to impossible. The charges were four times the expected ones. Now every attempt is a test if it can be.
- **Trying every near-certain frame early.** Half of all 88,000 tries were for frames whose clean copy then came. Eighty early tries failed, and the later attempts at those counters, which had no test left, cost about 50 trials. The search now tries fewer frames early.
- **A first memory of one minute.** The expected cost falls more slowly than the price rises, so after 110 s it was still twice the allowance.

## The check

`TestAStationThatSeesItsChargesGainsNothingByRepairs` plays the refund's game through repair, with MICs of 11 bits. The table has the wrong deliveries, as a multiple of those that were charged for.
The standard error is 0.018, with `-forgeries 3000`.

| the station guesses | with eight MICs at a time | by turns with clean frames |
|---|---|---|
| Until it is charged | 0.97 | 0.97 |
| On, after a free guess | 0.97 | 0.99 |
| With an election after each guess | 0.96 | 0.98 |
| With a split after each | 0.97 | 0.97 |
| With a delivery after each | 1.02 | 1.00 |
| On, after six tests in three histories | 0.95 | 1.02 |

With no draw, the first column came to between 1.9 and 4.0. With a lump of 32 for any number of MICs, it came to between 1.3 and 7.7.

With no marks, or with a body tested twice in one attempt, eight MICs at a time gain too little to show, since 64 endings allow so few tests. Each of those two rules has a test of its own.
