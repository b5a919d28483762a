# Sharing the risk budget

A transmission earns 4.5 failed tag trials. Even a trial that will succeed needs an allowance of one,
since nobody knows that beforehand. So an empty bucket stops clean readings, and how the budget is shared
matters more than its size.

## Between uses

Two buckets, for clean copies and for searches, are not enough. A frame from an unregistered meter on a
shared address fails every far counter guess, over 4,000 of them, and a few such meters would empty the
clean bucket. Far guesses therefore have a third.

The first split was 5 / 15 / 80. By our estimate, clean copies on a dense registry fail about 0.1 trials
a transmission, too near the 0.22 that 5% gives, and several times that when they come late. Searches in a
total storm with noise used 2.3 in a cluster with 27 million meters, against 3.15 at 70%. So it is now
15 / 15 / 70.

On a shared address, guesses are ordered across the meters by distance from each one's expected counter.
Meter by meter, 500 on one address would cost 250 failed trials a frame. Ordered, they cost about one.

The first order was coarse, in four rings. On 24 machines with 270 million meters, 8 to an address, and
the old 5% share, 4.2 million clean copies were refused once the opening balance ran out. Three things
changed. The order is now exact. Clean copies borrow from the searches' bucket before they are refused.
And long shots must leave a reserve there that grows with their rank, because at that density each costs
five times the trials, and noise alone would otherwise take the whole bucket, first come first served.

### Spending what is spare

A normal day used a thirteenth of the searches' income, and each doubling of the trials buys a point there.
So a third effort, Deep, runs while there is some to spare. The question was what "spare" means.

| option | why not, or why |
|---|---|
| The bucket is above its opening balance | Rejected on paper. The level then stays near the opening, below the debt of any busy station, which would be starved |
| The bucket is ahead of a plan that saves half of the income | Written (commit 4ddb968), and dropped on paper. A quiet spell lets Deep run through the start of a storm, which makes late readings just when they count, and flatters short runs |
| Spending over about the last second is under half of the income (chosen) | A short run behaves like a long one, and a storm gets no Deep |

`sim score` put the deeper solver at 2.4 trials a transmission in a storm, inside the 3.15. The cluster spent
3.9. By our estimate most of the gap is copies with a damaged address whose reading is out already: their shard
cannot know, and searches them as hopeless. Going shallower would have cost about 0.3 points. Instead the
two buckets for clean copies, which are full nearly always, now overflow into the searches' bucket.

## Between stations

| option | why not, or why |
|---|---|
| An equal bucket for each station | 1,800 stations on 48 shards get about one trial a second each. A station in a storm starves while the rest sit idle |
| A fixed cap for each station, as a fraction of the shared bucket | A few stations together still empty it |
| Spend only while your recent spending is below what is left (chosen) | One station gets at most half, and *n* leave about 1/(*n*+1) for a newcomer. Only stations that failed lately take memory |

The first two were rejected on paper. The third is tested with a station that forges for an hour.

## Checking the formula

With a 4-bit tag, the first experiment saw 1% fewer wrong deliveries than predicted, on two seeds. One
cause was a bug in the experiment: the right frame accepted under a stranger's key counted as a recovery.
Fixing it left a shortfall of 1.3%, or 2.3 standard deviations. The likely cause is candidates that are
wrong only in their tag, which can never pass. We did not isolate it, since it errs on the safe side. A
unit test with whole wrong frames and an 8-bit tag matches the formula.

## The formula, by experiment

`go run ./experiments/layouts risk --seed 8` shortens `lean`'s tag, and repairs 160,000 transmissions
with no clean copy among 27 million meters:

| tag bits | trials that should have failed | wrong deliveries expected | seen |
|---|---|---|---|
| 4 | 524,866 | 32,804 ± 181 | 32,449 |
| 12 | 841,920 | 206 ± 14 | 194 |
| 20 | 854,555 | 0.8 ± 0.9 | 1 |

The formula is an upper bound: a candidate that is wrong only in its tag is counted, yet cannot pass.

## What a cluster spends

On a cluster with 27 million meters, `lean` fails about 1.9 trials a transmission on a normal day and 3.9
in a storm everywhere. That is more than `sim score` counts, since a copy with a damaged address is searched
even when a clean sibling has been delivered.

| bucket | share | trials a transmission | opening balance | when it is empty |
|---|---|---|---|---|
| Clean copies, nearest counters | 8% | 0.36 | 1 × 10⁻¹¹ | The candidates' bucket pays. If it cannot, the report is refused, and the station sends it again |
| Clean copies, far counters | 2% | 0.09 | 2 × 10⁻¹¹ | The frame is kept, and a second one settles it |
| Candidates from repair | 70% | 3.15 | 2 × 10⁻¹² | Candidates are not tried: the worst ranks go first, and likely ones last |
| `plain` | 20% | | 9 × 10⁻⁷, once | The frame is kept |

These cost no trial: a candidate whose address has no meter, and a long shot whose counter bits are
not among the 32 nearest the expected one. The fold gives a wrong candidate random counter bits, so
seven in eight end there. The solver is told the expected counters, which involve no key, and leaves
most of those out by itself.
