# Bringing plain under the cap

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
| One bucket | Wrong keys, or a pilot that imports a tenth of a fleet, empty it, and then nothing is delivered for weeks. Each of five grounds has its own, and a station that hears a stranger at an address must leave a quarter |
| Buckets that open at each start, as for tags | A shard earns one trial in 40 minutes, so a useful opening balance is weeks of income. They are saved in the replicated state, at most once a second |
| A pair is two frames within 32 counters | A meter heard once in 50 frames would never deliver. A frame up to 512 later now vouches for the earlier one only |
| A direct-mapped table of strangers | Two that collided evicted each other at every frame, and ran their stations into debt. It has buckets of eight |

## What cannot be had

A frame that only a forging station heard has nothing but its MIC. If that station also forges at the same address and counters, its true
frames cannot be told from the rest, and they wait. Promise 1 goes first. Other stations' copies are not affected.

Two small leaks are left. Charges of a leader's last second are lost at an election. And a forger can place one frame beside each waiting
true one before the first is charged; for a pair that becomes a debt which shuts it out, and for the wider rule it does not.

## The check

With a 6-bit MIC, 90,000 forged frames near their meters' counters, each way:

| | charged trials | wrong deliveries foretold | seen | with every match believed |
|---|---|---|---|---|
| As frames come | 25,570 | 406 ± 20 | 375 | 1,406 |
| Beside a true frame that waits | 43,052 | 683 ± 26 | 684 | 1,406 |

A simulated month of one shard, with 0.1% strangers and a forger who knows the counters, charged 1,814 trials. That is 0.00025 a year for
the cluster, with the opening balances counted twelve times over, and each of 43,200 honest frames was believed at once.

## The buckets

Each ground has a bucket of 768 trials a shard, which is replicated, so no restart refills it. Strangers at 0.1% of the traffic, with 0.8
meters at an address, make 24 guesses a second. One in 65,536 falls on any given counter. If 3% of frames are lost:

| the counter is unused, and | share | earns, trials a second | those strangers cost |
|---|---|---|---|
| among the meter's next 32 | 11% | 0.0142 | 24 × 32 / 65,536 = 0.0117 |
| the same, just after an import | 1% | 0.0013 | next to nothing |
| up to 512 behind a later frame | 5% | 0.0064 | 24 × 15 / 65,536 = 0.0055, and at most as much again as kept frames are retried |
| further behind | 1% | 0.0013 | up to all of it. Such a frame may then need a second |
| within 32 of another kept frame that matches | 2% | 0.0026 | next to nothing |

That is about 0.00014 wrong deliveries a year. A station that forges without end can add only what is left of the 0.00019, and is
shut out before any other. Frames that it alone heard then come in pairs, or stay kept if it forges beside them too.
A station that hears a stranger at an address must leave a quarter of each bucket for other addresses.

`go test -v -run Plain ./internal/core/verify` checks the charges with a MIC of 6 bits:

| forged frames | charged trials | wrong deliveries expected | seen |
|---|---|---|---|
| as they come | 25,570 | 406 ± 20 | 375 |
| beside a true frame that waits | 43,052 | 683 ± 26 | 684 |
