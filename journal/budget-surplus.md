# Spending the surplus under the same cap

The cap holds if two things do: no risk is spent that was not earned, and whether a trial counts does not depend on its own outcome.

## No risk is spent twice

| source | a year, at 30,000 transmissions a second |
|---|---|
| Income: 10⁻¹⁵ × 30,000 × 31,557,600 s | 0.000947 |
| `plain`'s openings: 48 shards × 6 buckets × 640 × 2⁻³² | 0.000043 |
| The tags' openings: 6,000 starts × 48 shards × 3.2 × 10⁻¹¹ | 0.000009 |
| The same for 500 moves of a replica of every shard | 0.0000008 |
| Sum, before rounding | 0.0009996 |

That sum [left some things out](bugs/bursts-pass-the-cap.md), and [the manual](../docs/risk.md#the-sum) has today's. The surplus changed none of these rows, and its savings open at zero. The new code only moves risk:

| from | to | where |
|---|---|---|
| Income that the searches' bucket has no room for | Its `spilt` | `bucket.receive` |
| `spilt`, which is then zeroed | `surplus.plain` and `surplus.far` | `ShareSurplus` |
| `surplus.plain` | A `plain` bucket that has room for all of it | `ShareSurplus` |
| The searches' level | `surplus.far` | `SaveForFar` |
| `surplus.far` | Failed trials, which the totals count | `StepFromSavings` |

It cannot circle, since a bucket passes on only its own income. Only a leader earns. A restart or a split drops the savings, and a refill that an election loses is not made again.
`TestTheSurplusAddsNothingToTheCap` adds it all up over a day.

With no repair, the surplus is at least 80% of 3 × 10⁻¹¹ a second. Half of that is 1.2 × 10⁻¹¹ × 2³² × 86,400 = 4,450 `plain` trials a day.

## No trial is chosen by its outcome

| a frame is newly believed | what decides that | so a failure in its place |
|---|---|---|
| In a search from savings | An unpaid step, whatever it found; a search that had no room; a meter's silence; a review of all that wait; or another frame's paid find | Gets the same search, and pays |
| After a put, while the bucket for imported counters is low | A count that only other frames change | Sits out or pays alike |
| In a second look, after it sat out | Deliveries at other addresses | Gets the same look, and pays |
| Beside any `plain` match that waits | That match | Sets off the same look, and pays |

A frame that sits out as it arrives, and matches, sets off a look that a failure would not. So such a look may not spend the lowest 40% of that bucket, and frames sit out only while the bucket is within that part.
