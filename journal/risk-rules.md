# The risk budget's rules in detail

[The manual](../docs/risk.md) has the cap, its sum, and what an operator can notice. These are the finer rules, as they stood in release 0.8.

## Counting meters

A shard takes three standard deviations off its own count of meters, so that many shards do not earn more than few by chance.

## Opening balances, splits and stations

The buckets do not start empty. Each shard's opening balances add 10⁻⁶ to the risk of the first year, and each start of a node adds 1.54 × 10⁻⁹ at most, however many shards there are.
A replica that moves to another node adds its shard's part of one start.

After a [split](../docs/splitting.md), each child begins with half of what its parent had saved. The buckets for `plain` would take months to refill, so a split also adds a new shard's opening balance to them, until the cluster has had those of 48 shards. Later splits add nothing.

If a cluster is made with more than 48 shards, they share the opening balances of 48. Nor can its buckets for `plain` save more than those, except in proportion as its cap grows.

Each failed trial is charged to the station that sent the frame. A station may spend only while its recent spending is less than what the bucket has left.
So one station alone gets at most half of a bucket, and the station that wastes most is shut out first. The one exception is the bucket for imported counters, which [charges its failed frames again](../docs/risk.md#plain) if they also fail under new keys.
A [shared agent](../docs/shared-agent.md) counts as one station, however many gateways it serves. They share its half by the same rule, so one of them alone gets at most a quarter of a bucket.

## The surplus

- Half of it refills four of [`plain`'s buckets](../docs/risk.md#plain), the emptiest first, and so does all that the other use has no room for. If the repair of tagged frames takes nothing, that is about 9,000 of `plain`'s trials a day for the cluster. What those four have no room for pays for the [repair of `plain` frames](../docs/risk.md#repair-of-plain-frames). Tagged frames are served first, so unmodified meters take none of their income.
- The rest pays for far searches that could not be paid for when their frames came. While a meter that is new or silent waits for that, and repair spends under half of its income, up to a quarter of that income is saved for them too. Once such meters have been waiting for an hour, an eighth is saved whatever repair wants. Half is saved while one has waited six hours for its turn at either of the first two depths below.

An address is queued when a search there goes unpaid or finds no room, again when its sessions then change, and every two hours once a meter there has been silent for 8 to 12 hours. A new leader queues every address at which an intact frame with a tag waits.
Its frames are then searched again, one *depth* at a time. Each depth has its own queue and share of the savings, and can use what the others leave. So a short jump waits only for the cheap part of strangers' searches.

| depth | trials for a frame, with one meter at its address | share |
|---|---|---|
| Up to 8,192 counters ahead, those behind, and a restart | About 60 | 16 |
| Up to 32,768 | 96 | 8 |
| Up to 131,072 | 384 | 4 |
| Up to a million | 3,584 | 2 |
| Other profiles and versions, and the rest for a meter with no counter | Tens of thousands | 1 |

Addresses whose meters are all being heard have five queues of their own, with an eighth of those shares. In a queue the addresses take turns, and so do the stations among an address's next few thousand frames. Each station's frames there go oldest first, so a flood cannot starve an earlier frame, or another address.
Whether a frame has matched plays no part in that choice, so the frames that fail are charged as well.
While the savings are short, the frames of new and silent meters' addresses wait for their turn beyond 72 hours, provided that kept frames take under a sixteenth of their room, and no meter has been erased at that address since they came.

## Ways of reading a frame

To keep these trials few, Reweave tries the ways in this order:

| the way | which frames get it |
|---|---|
| The profile that the meter was last heard in | All frames and candidates. |
| The profile that it is registered with, and the explicit form of a `full` frame that also has a usual size | Clean frames, and candidates that are probably right. |
| Any other profile, in any version | The same, but only if the counter is from 4 below to 27 above the expected one. Seven foreign frames in eight fail that test, and cost nothing. A real frame that fails it is found by a search in the background, which the bucket for far counters pays for while it is over half full. |
| The ways of the first two rows, in the versions that are not expected | Clean frames, and candidates that are probably right. A search of far counters also checks versions 1 and 2 wherever a MIC matches. That check is free, so the frame waits for a second one, or for [the surplus](../docs/risk.md#the-surplus). |

A form whose check bytes are wrong is skipped without a trial. If that leaves a candidate no usual form, the explicit form takes its place in this order. A change of profile or version costs at most a few failed trials on the meter's first new frame, and none afterwards.

## A wrong AppSKey

To name such a meter in `status`, a leader also compares the first 32 bits by themselves. That delivers nothing, and changes no trial, no verdict and no answer to a station, so it is not charged.

## Expected counters of `plain` frames

- The meter has passed it, and no frame with it was delivered. Counters over 512 back have a bucket of their own. As that runs low, the first to go are the frames that lie furthest back for the time that they waited at their station, at 15 minutes a counter. So live frames leave half of it for backlogs, or three quarters once one from their station has failed at their address. A frame that has waited at least 10 s, and arrives within 32 of a delivered counter, is among the last to go at any depth. Over 32,768 back, a counter is tried only for such a frame, or one that has waited 5 s for each counter.

## Replays, and frames that match twice

A frame that also matches one of another meter's last 512 used counters is taken for a replay, unless the shard still knows that meter's frame, and it differs. So is one that matches an older one, unless its own counter is among its meter's next 32.
A frame that matches two expected counters waits until another frame has used one of them. So a chance match can [cost a real frame](../docs/known-issues.md#lost-readings), but hardly unless two meters at one address are in step.
A frame that came ahead of its station's backlog can wait for the meter's next frame, or for that silence, even though the backlog has arrived.

## Stakes

A frame stakes one trial for each meter at its address that expects its counter, since that is what its failure would cost. A full bucket has 640 trials, or 80 if 27 million meters have 384 shards.
A frame is believed only while its bucket has twice the stake, or 128 trials, or half of its opening balance.

A larger stake than that is a crowd's. It is paid from the upper halves of all six buckets for intact frames, and is charged to no station, so foreign frames among a crowd stop no meter at another address.
Only [so many meters may share an address](../docs/meters.md#sessions) that full buckets can pay their stake. No bucket is ever overdrawn.

## Lists with wrong keys

A list with wrong keys makes each meter's first frame fail. Once the bucket for imported counters is below 40%, each such failure makes the next few first frames wait, so that the bucket lasts for the corrected list and for later ones.
A sound meter's first frame that comes among those failures may wait too. It is delivered with the meter's second frame, or once the meter has been silent for 8 to 12 hours and the bucket has refilled.
If the bucket cannot judge a first frame within 72 hours, the frame waits until it can, whether it matches or not. That too needs kept frames to take under a sixteenth of their room, and its shard to be open and running.

Those failures are charged to the stations that heard the frames, and can shut them out. So a shard remembers what the last 1,024 such frames cost, until that bucket is full again.
When keys are put at such a frame's address, it is judged as if its station owed nothing, and a failure is charged as usual. If the station is shut out, that failure makes only its own frames wait. If the frame is delivered, its station no longer owes what it cost.
Once the station is no longer shut out, the rest of the corrected list's frames are tried again, a second after the import ends. The bucket gets nothing back, so the cap is the same.

## Tests of failures

1. A counter gets one test while it is among its meter's next 32, and one while it is skipped and at most 512 behind. A *mark* records that, whatever the outcome. Any other failure is charged as usual.
2. A test costs nothing if the MIC's first byte is right. Otherwise it costs 32 trials one time in 32, by a draw that only the network key can foretell. So a wrong frame pays one trial on average, and a station that sees no charge has learnt almost nothing.
3. What it has learnt makes a later guess up to 32/31 times likelier. So from then on, each of the shard's trials costs that much more for each test that a counter can have had. That includes the trials of tags, which begin with the MIC.

| restores and accepted losses in the cluster's past | tests that a counter can have had | price of a trial |
|---|---|---|
| None | 2 | 1.07 |
| One | 6 | 1.21 |
| Each further one | 2 more | 6.6% more |

Marks are replicated with the buckets, and both children of a split get them. A restore forgets some, which is why it raises the price. The price also allows for one restore that the cluster does not know of, as when a backup is restored twice. Each further one of that kind can add 6.6% to the risk.
So the buckets still count all of the risk, and [the sum](../docs/risk.md#the-sum) does not change. [The journal](plain-refund.md) has the proof.

## The price of a repair

The price rises with each expected cost, and falls with time, until those costs equal an allowance. That allowance is the shard's whole income while the bucket is full, and an eighth of it when the bucket is half full. A new leader's price settles within about a minute. A new cluster's buckets are full, so a large fleet recovers a few points more in its first days than later.
While further copies of a frame may still come, the price is four times as high.

## Counters that are tried

| frame | counters that are tried, relative to the expected one |
|---|---|
| A rebuilt frame | From 4 below to 27 above. If the frame is probably right, from 128 below to 127 above. [After an outage](../docs/history.md#backlogs), also the open counters up to 2,048 below, and those that other meters have leapt to. If history has found the counter, only that one. |
| A clean frame | From 128 below to 127 above. After an outage, the counter that continues the meter's backlog, or that has leapt as far as the others', comes first. Then about a million above, 4,096 further below, and the counters 0 to 4,095 of a meter that has restarted. |
| A clean frame in a profile that the meter neither sends nor is registered with | From 4 below to 27 above. Then, in the background, about a million above, and as far below as for any clean frame. Of several frames that wait at an address, only the last to be searched goes beyond 16,000 above a known counter. |
| A clean frame in a version that is not expected | As for any clean frame. Beyond 127 above, it waits for a second frame, or until its meter has been silent for 8 to 12 hours. |
| A clean `plain` frame | From 32,768 below to 32,767 above, and for a backlog [some unused counters further below](../docs/risk.md#plain). Then about a million above, 131,072 further below, and the counters 0 to 131,071. |

The far guesses also cover counters that the meter has skipped, and go 16 times as far for a meter that was imported with no counter.
Guesses that are not made as a frame arrives run in the background. If the [risk budget](../docs/risk.md) cannot pay for them, what they find is delivered when a second frame confirms it, or when the budget has saved enough.

## Changes of firmware

Only the tag tells `lean`, `spread` and `full` frames apart, the two forms of a `full` frame, and the [versions](../docs/frame.md#versions). Each way of reading a frame is a trial of its own, and is paid from the same buckets.
All frames get the way that the meter was last heard in. Clean frames, and candidates that are probably right, then get its registered profile, the other versions and, at [nearby counters](../docs/frame.md#counters), the other profiles.
A change of profile or version costs at most a few failed trials on the meter's first new frame, and none afterwards.

Version 3 has the same 52 bits of tag in other places, so a trial still risks 2⁻⁵² and [the sum](../docs/risk.md#the-sum) is the same. With a tag of 8 bits, 185 of 50,000 wrong frames passed, where the formula gives 195.
It adds one more way for each form of `full`: a foreign frame of a usual size costs a meter up to 10 trials in place of 8, from the same buckets.

## Plain frames that wait

Any other frame is [kept](../docs/meters.md#late-keys) with the reason `unconfirmed`. It expires unless it matches, and one of those cases comes to hold.
A frame that also matches another meter's used counter may be taken for a replay, and one that matches two expected counters waits. So a chance match can [cost a real frame](../docs/known-issues.md#lost-readings), but hardly unless two meters at one address are in step.

A failed trial is charged only if a match would have delivered the frame. The buckets for `plain` are replicated with the shard, so no restart refills them.
A frame stakes one trial for each meter at its address that expects its counter, and is believed only while its bucket can well pay that. Only [so many meters may share an address](../docs/meters.md#sessions) that full buckets can pay their stake.

If 0.1% of the traffic is foreign, that risks about 0.00015 wrong deliveries a year, of the 0.00019 that `plain` has before any surplus. [The journal](plain-risk.md#the-buckets) has the arithmetic.

A list with wrong keys makes each meter's first frame fail. Once the bucket for imported counters is below 40%, further first frames wait, so that the bucket lasts for the corrected list.
A sound meter's first frame among them is delivered with its second, or after 8 to 12 hours of silence. Putting the right keys has the frames tried again, and forgives the stations that heard them.

A station that forges frames is soon shut out. Real frames that only this station heard are then delivered in pairs, once the second has come. They stay kept if it forges frames with nearby counters too.

## Damage that the radio misses

LoRa's CRC passes up to one damaged copy in 900, nearly always because the damage lies in the MIC's last two bytes and the CRC beside them. At 27 million unmodified meters that is four failed trials a second, which no share of the cap could pay for.
But those frames are right apart from their MICs, so they were no risk, and the MIC's first byte shows that. Once several stations' failures have taken a quarter of a bucket, or a repair has had a test, a shard begins to *test* failures by these rules:

1. A counter gets one test while it is among its meter's next 32, and one while it is skipped. A replicated *mark* records that.
2. A test costs nothing if the MIC's first byte is right. Otherwise it costs 32 trials one time in 32, by a draw that only the network key can foretell. So a wrong frame pays one trial on average.
3. What a station learns from tests makes its later guesses likelier, so every trial then costs 1.07 times as much. After one restore or accepted loss that is 1.21, and 6.6% more after each further one. The price allows for one restore that the cluster does not know of. Each further one of that kind can add 6.6% to the risk.

So [the sum](../docs/risk.md#the-sum) does not change. [The journal](plain-refund.md) has the proof.

The copies whose other bytes are damaged are a real risk, and the surplus pays for them. These figures are for 27 million unmodified meters, with 12% of copies damaged and 0.1% of the traffic foreign:

| the simulator's damage | such copies a second | wrong deliveries a year, of the 0.00083 that the cluster earns |
|---|---|---|
| `bytes` | 0.03 | 0.0005 |
| `symbols` | 0.075 | 0.0007 |

Clean frames can still wait in these cases:

- Damage is half as frequent again as that for several days, or the repair of tagged frames leaves no surplus for as long.
- Many meters that share addresses are in step. A damaged copy that comes before any clean one is then a real trial for each of the others.
- A lone frame lies far from any reading, and [far further back than its wait explains](../docs/known-issues.md#lost-readings). A damaged copy is a real trial at any neighbour's old counter that is open, so at 27 million meters that bucket is seldom over half full.
- A shard's buckets hold under 256 trials, as when 27 million meters have over 120 shards. Such a shard makes no tests.
- A shard has 8,192 marks, of which one station can have half. A mark is dropped when its meter moves on, so those of dead meters stay.

## Repair of plain frames

The search proposes *bodies* for a damaged `plain` frame. A body is a frame without its MIC, and comes with up to eight MICs to accept. The leader judges them by these rules:

1. It tries the bodies in turn, and stops at the first match. The counter must be one that would be [expected](../docs/risk.md#plain) of a single intact frame.
2. A body that fails costs one trial for each of its MICs. It is not kept.
3. An attempt can be its counter's [test](../docs/risk.md#damage-that-the-radio-misses), under the same marks. A body then costs nothing if its MIC is *near*, which means that it resembles a copy's so closely that at most one wrong body in 64 would. Otherwise it costs 32 times as much, one time in 32.

The received CRC and the meter's history earn no credit, since a station can forge both. They only make failures rare. So the cap holds however wrong the search's chances are. [The journal](plain-repair-risk.md) has the proof.

A seventh bucket pays for these trials. It is replicated, divided and shared among stations as the other six are, and its only income is the surplus that they have no room for. So repair delays no clean frame.

| fleet, all of it unmodified | trials a second that are left for repair |
|---|---|
| 500,000 hourly meters | Nearly all of the cluster's 0.113 |
| 27 million meters, with `bytes` damage | About 0.06 |
| 27 million meters, with `symbols` damage | About 0.015 |

At 27 million meters that is at most one trial for 20,000 lost readings. So a body is tried only if its chance of being right is worth its expected cost, at a *price* that each shard sets for itself.
The price rises until the expected costs equal the income. A new cluster's buckets are full, so a large fleet recovers a few points more in its first days than later.

Repair takes less in these cases:

- In a mixed fleet, a storm can leave no surplus. Repair of `plain` frames then lives on its bucket, and slows down as that empties.
- A meter that has yet to deliver a reading is repaired only while the bucket is over half full, since its keys may be wrong.
- A shard has room for 8,192 marks of repair, beside those of clean frames. Without room, or after ten restores and accepted losses, an attempt gets no test.

Tests raise the price of a tag's trials too, by 7%. [Recovery](../docs/recovery.md) has the shares of readings that are recovered.

A node uses a station's [received CRCs](../docs/station.md) only while those of its last three checked clean frames were right. It removes any other from a damaged report, and [counts it](../docs/monitoring.md#metrics).

## The rules as built: buckets, the sum and shared verdicts

A damaged copy is called `recovered`, or listed among a reading's receptions, only on the evidence of its bits. Another transmission has *e* bits of evidence at most once in 2ᵉ times.
The address, the header and FOpts never count. The ciphertext does not count alone, because a meter that restarts, or two meters with one address and AppSKey, can send the same.

| the copy | what it needs |
|---|---|
| Any copy | 50 bits from the tag and its checks. |
| One of a meter that shares its address and AppSKey with no other | 50 bits with the ciphertext, of which 28 are from the tag and its checks. |
| The same, if another station heard the reading on that channel within a second | 50 bits with the ciphertext, and a tag that is whole or lies under damage. |
| The same, if it also shows the meter's address and the frame was rebuilt from it | 24 bits with the ciphertext. |
| The one that gave a rebuilt frame most of its tag | Nothing more. |

A verdict that rests on fewer than 28 bits of the tag is marked `presumed`. It is wrong only if the meter sent two readings under one counter within a second, which a class A meter never does.
A copy that falls short gets `too_damaged` or `noise`, even if others have delivered the reading.

Of the allowance, 12% is held back, to leave room for [savings, starts and restores](../docs/risk.md#the-sum). The rest is the income of four token buckets, so that no use can starve another.

| bucket | share of the whole allowance | what happens when it is empty |
|---|---|---|
| Clean copies, with the counters nearest to the expected one | 8% | The candidates' bucket pays. If that is empty too, the report is refused, and its station sends it again. |
| Clean copies, with [far counters](../docs/frame.md#counters) | 2% | The frame is kept, and is delivered when a second frame confirms its counter, or [the surplus](../docs/risk.md#the-surplus) pays for its search. |
| Candidates from repair, in its first or [second pass](../docs/second-pass.md) | 58% | Candidates go untried, beginning with the least likely. |
| [`plain` frames](../docs/risk.md#plain) | 20% | The frame is kept. |

Each of the first three saves up to five minutes of its income, and a full bucket overflows into that of the candidates.

Each failed trial is charged to the station that sent the frame. One station alone gets at most half of a bucket, and the station that wastes most is shut out first. A [shared agent](../docs/shared-agent.md) counts as one station, and one of its gateways gets at most a quarter.

This is the most that any 366 days can spend, with any number of shards.

| source | risk |
|---|---|
| The income, at 30,000 transmissions a second | 0.000835 |
| What `plain`'s seven buckets opened with, or had saved before | 0.000050 |
| The other savings, in 1,024 shards | 0.000001 |
| 6,000 starts of nodes, and 500 moves of a replica of every shard | 0.000010 |
| Sum | 0.000896 |

A restore gives back what `plain` frames spent after the backup, which is 0.000050 at most. So does an accepted loss, for the shards that it sets back. With two of these in a year, the sum is 0.000996.

## A meter that changes its firmware

Only the tag tells `lean`, `spread` and `full` frames apart, the two forms of `full`, and the [versions](../docs/frame.md#versions). Each way of reading a frame is a trial of its own, from the same buckets, so a foreign frame costs a meter up to 10. A change of firmware costs a few, once.

Version 3 has the same 52 bits of tag in other places. With a tag of 8 bits, 185 of 50,000 wrong frames passed, where the formula gives 195.
