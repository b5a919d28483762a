# Bringing plain under the cap

[A refund](plain-refund.md) now changes what some failures cost. The rest still holds.

Plain is the default profile, and had its own buckets that priced a 2⁻³² trial at 2⁻⁵². Each stranger's frame cost 14.5 trials, so 0.1%
of strangers meant 3.2 wrong deliveries a year, and forging 986. One false MIC at a far counter also silenced a meter for years.
The whole budget buys 0.13 failed MIC trials a second, for the cluster.

## Computing is not believing

A trial is a risk only if a match would deliver the frame. So all MICs are computed freely, and the rules say which matches to believe.
The one thing to get right is that *whether a trial counts must not depend on its outcome*. Most wrong guesses broke that.

| idea | why it failed |
|---|---|
| Two frames with following counters have 64 bits between them | Only if both are forged. A forged frame that matches is confirmed by the meter's true next one. A second frame vouches for the key and the counter, never for the first frame's bytes. So failures beside a waiting match are charged too |
| Look again at a frame that matched, once the meter's counter reaches it | The 2³² frames that did not match get no second look, so none is charged. A forger at 5,000 a second would get 36 a year. The second look is now set off by any delivery that skips a counter, and sees all frames at the address |
| Search for free, and pay only if it succeeds | The same fault |
| Try the likeliest meter first, as for tags | Meters installed together have counters alike, and their own frames then fail about 0.4 trials each. If all are tried, a false match makes two and is seen. That costs 60% more time with eight meters at an address, and 3% with one |
| One bucket | Wrong keys, or a pilot that imports a tenth of a fleet, empty it, and then nothing is delivered for weeks. Each ground has its own, and a station that hears a stranger at an address must leave a quarter |
| Buckets that open at each start, as for tags | A shard earns one trial in 40 minutes, so a useful opening balance is weeks of income. They are saved in the replicated state |
| A pair is two frames within 32 counters | A meter heard once in 50 frames would never deliver. Any higher frame that comes later now vouches for the earlier one only |
| A direct-mapped table of strangers | Two that collided evicted each other at every frame, and ran their stations into debt. It has buckets of eight |

## What cannot be had

A frame that only a forging station heard has nothing but its MIC. If that station also forges at the same address and counters, its true
frames cannot be told from the rest, and they wait. Promise 1 goes first. Other stations' copies are not affected.

A lone frame more than 32,768 counters ahead waits for a second, and expires without one. Each further wrap would cost as much as the first, which already takes all of its bucket.

## Meters that are seldom heard

A meter heard once in 32 frames ran a reading behind, and one heard once in 512 delivered nothing. The second looked like the limit on
vouching. In real time the limit was lower: 288 frames take 72 hours, so the first had expired when the second came.

| idea | verdict |
|---|---|
| Keep a frame that matches for longer | Unsound. The failures around it expire uncharged. Strangers give 0.18 false matches a year, and 3% of those meet a lost counter: 0.005 |
| Believe any lone frame where no stranger has been heard | Strangers with ever new addresses empty the bucket in hours, and one false MIC could move a healthy meter |
| Look at each frame again before it expires | A pass over the whole feed, and the reading is two days late |
| **Expect a far counter only of a meter that is overdue** | Chosen. The cost follows the share of such meters. It takes a byte a session for when it was last heard |

A meter is overdue after 4 to 8 hours of silence, or if at most a quarter of its last 128 counters were delivered. Dead meters are overdue for good, so a
fixed width would be too narrow or empty the bucket. Each doubling of the jump must leave another 4% of it instead, and the width settles at what the income buys.
A station that hears a stranger there must leave half as well. In a simulated year of one shard, with 1% of meters overdue and 0.1% strangers, a jump of 30,000
was always believed if strangers keep their addresses, and one of 250 if each frame has a new one. Past that, the frame waits for a second as before.

The first test failed on an idle shard: the state's clock stands still there, so silence must be read from the leader's.

## A last frame after a jump

A meter that was heard well, jumped within 4 to 8 hours and then fell silent lost that frame. It was not overdue when the frame came, and no second followed.

| idea | verdict |
|---|---|
| Expect longer jumps of every meter | Each 32 counters cost 0.0117 trials a second, and the whole of `plain` has 0.026 |
| Believe a waiting match once its meter is overdue | Unsound, as ever: the failures there get no look |
| **Let the silence set off a look at the address** | Chosen. The leader goes round its sessions every 2 hours, and marks those silent for 8 to 16 |

That look gives the overdue ground to every frame that came between the meter's last hearing and its becoming overdue, and charges those that fail. So a silence
is paid for from its start, and no longer from its fourth to eighth hour. The cap is the same, since the bucket is. If a tenth of the fleet goes silent for good each year, strangers cost
24 × ½ × 0.1 × 8 / 8,760 = 0.0011 trials a second more, against an income of 0.0019 that the dead meters already use up. So the longest jump that is believed gets shorter, by the ratio of 8 hours to
the mean silence. This is arithmetic: the simulated year was not run again. Giving the ground to all 72 hours of kept frames was simpler, and nine times as dear.

Left: a frame that is moved to the feed's end before that look loses its time, and so its ground. And a meter that stays silent gets no look later unless something else sets one off.

## Three leaks, closed

Buckets were saved once a second, so an election forgot the last charges. Now each charge is logged where the delivery would have been.

A match sets off a look at the address and a failure does not, so a forger had one free trial beside each true frame that waited. Vouching now counts only from
a frame that came later, or in the look that an import sets off, since those are the same either way. For pairs, the state keeps each meter's waiting counter, and a failure beside it pays as it comes.
Setting off a look for every failure was simpler, but gives a forger thousands of frames of work for each of its own.
Beside a meter's second waiting counter, or within a pulse or two of the first, a failure still only became a debt at the next look, until [that was closed too](bugs/V5-plain-leak.md).

The third was found by reading, when the far search was about to be given more counters. That search is free because it gives only a lead. But a lead on an unused counter far *behind*
had the ground of any old counter, and was believed alone. The frames that failed there paid nothing, at up to 16 trials each, for any meter with unused counters over 32,768 back, as an import with no counter leaves.
A staged false MIC was delivered so. A lead now has no ground at all, until another frame of its meter brings every frame at the address to that counter.

## The check

With a 6-bit MIC (`go test -v -run Plain ./internal/core/verify`), 90,000 forged frames near their meters' counters, each way:

| | charged trials | wrong deliveries foretold | seen | with every match believed |
|---|---|---|---|---|
| As frames come | 25,570 | 406 ± 20 | 375 | 1,406 |
| Beside a true frame that waits | 40,363 | 641 ± 25 | 649 | 1,406 |
| For a meter that is overdue | 55,252 | 877 ± 30 | 853 | 1,406 |
| Before a true frame far ahead | 55,408 | 879 ± 30 | 883 | 1,406 |

A simulated month of one shard, with 0.1% strangers and a forger who knows the counters, charged 1,702 trials. That is 0.00023 a year for
the cluster, with the opening balances counted twelve times over, and each of 43,200 honest frames was believed at once.

## The buckets

Each ground has a bucket of 640 trials a shard, which is replicated, so no restart refills it. Strangers at 0.1% of the traffic, with 0.8
meters at an address, make 24 guesses a second. One in 65,536 falls on any given counter. If 3% of frames are lost:

| the counter is unused, and | share | earns, trials a second | those strangers cost |
|---|---|---|---|
| among the meter's next 32 | 11% | 0.0142 | 24 × 32 / 65,536 = 0.0117 |
| the same, just after an import | 0.5% | 0.0006 | next to nothing |
| up to 512 behind a later frame | 5% | 0.0064 | 24 × 15 / 65,536 = 0.0055, and at most as much again as kept frames are retried |
| further ahead, for a meter that is overdue | 1.5% | 0.0019 | up to all of it |
| further behind | 1% | 0.0013 | up to all of it. Such a frame may then need a second |
| within 32 of another kept frame that matches | 1% | 0.0013 | next to nothing |

That is about 0.00015 wrong deliveries a year. A station that forges without end can add only what is left of the 0.00019, and is
shut out before any other. Frames that it alone heard then come in pairs, or stay kept if it forges beside them too.
A station that hears a stranger at an address must leave a quarter of each bucket for other addresses.
