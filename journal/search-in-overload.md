# The search's share in overload

**Problem.** Past the limit a cluster went on delivering clean readings, and all but stopped rebuilding. Nodes of 2 cores, one of
three killed, can rebuild about 14,000 readings a second. Offered 2.8 times what they can take, they rebuilt 100 to 6,800.

Figures are single runs of `sim run --profile lean --scenario storm --payloads water --noise 0.25` with a kill. The machine's other cores were
overloaded, and it had too few to offer nodes of 4 cores three times their limit, so overload was measured with 2 cores and 1M meters.

## What a microsecond buys

One node at 90,000 packets a second, 2M meters, for 10 s. Time is the worker's alone. "Named" means that a meter has the address shown.

| search | share of the time, water | µs a reading found: water, random |
|---|---|---|
| Quick, sender known; for random payloads, named | 37% | 27, 30 |
| Quick, at no meter's address | 9% | 100, 70 |
| Full, sender known | 30% | 830 |
| Full, named, no sender | 5% | 6,800, 1,300 |
| Full, at no meter's address | 8% | 39,000, 5,300 |

A clean reading takes four reports, or about 50 µs. So Quick searches are a better use of a core than further reports, and
Full ones a far worse. Nineteen in twenty rebuilt readings come from Quick. The last row is nearly all noise, and now has the last lane.

## Getting Quick searches their CPU

Go has no priorities. A worker that yielded every 200 µs went to the back of the global queue, and came round after tens of milliseconds.

| step | the search's share of a node | rebuilt a second, after the kill |
|---|---|---|
| bc3c2d2 | 13%, four fifths of it for grouping copies that were never searched | 100 to 6,800 |
| Not yielding once Quick is 2 s late | 23%, nearly half of it for grouping | 3,600 to 8,400 |
| Also as many workers again, and strays wait as long as the search does (0e5acff) | 21% | 9,100 to 13,600, and one interval of 20,400 |
| The same with half as many more `GOMAXPROCS` as cores. Not kept | | 5,800 to 9,700 |
| Also searches taken by the handful (436e1e4) | 22%, a third of it for grouping | 12,400 to 16,800, once the search was 2 s late; one interval of 9,500 |
| Also leaving out likely noise (8654487), offered 3 times the limit | | 14,800 to 19,700, but 5,200 to 11,000 for the first 8 s |

- **Strays fed the overload.** A copy that was unexplained after 400 ms went to its gatherer. Once the search was 400 ms late that was every copy,
  so the other node grouped them all again.
- **A wait for a lock is a yield.** An execution trace showed four workers waiting 1.7 s in each second for the pool's lock. They held it for a quarter of their
  time, but a worker that had slept on it queued for a core like any other goroutine. A worker now takes up to 128 searches, and more only if the lock is free.
- **A pool that is 3 s late** leaves out copies that show no meter before it groups them. Dropping all new copies instead would swing: the lateness
  that it sees is that of copies which came seconds ago.
- The router looked through every waiting request each 20 ms, and the window of damaged copies kept two maps for a limit that is seldom near. Both now wait until there is a reason.

Not built:

| option | why not |
|---|---|
| Refuse reports while the search is late | A flood of noise would then have clean reports refused beside idle cores. And a node's stations feed the other nodes' searches too |
| Leaders run searches in their turns, as mutators assist a collector | It gives an exact share, but puts a search and the pool's lock in front of a heartbeat |
| Admit whole transmissions, by a hash of the address | On paper, thinning is no worse. It removes mostly further copies, and history rebuilds nine in ten lone ones. Delivered readings rose from 48,000 a second at the limit to 60,000 past it |

## A passing peak

Refusals at 90,000 packets a second came in single intervals, after the kill or a hiccup, from a queue of 0.5 to 0.7 s that was draining anyway.
Live reports may now exceed the limit by half for one second, which a node earns with four under the limit. A longer limit for good would have lengthened every
wait in a real overload, and brought it near the 2 s after which a stored report is refused and stored again.

## At 90,000 packets a second

9M meters, nodes of 4 cores, 20 s. At 30,000 the shares are 94.0% and 66.6%. The load generator needed 7 or 8 cores and had 6 of its own, so it
ran on the nodes' too. The host grew busier from row to row: one log took `sim score` 92 µs a lost transmission before the second row, and 131 before the last.

| commit | water, random | refused, of 7.1M | failover, s | the generator's lateness at p99, s |
|---|---|---|---|---|
| 0e5acff | 92.2% | 11,000 | 3.3 | 0.03 |
| 436e1e4 | 92.2%, 63.3% | 12,000, 128,000 | 4.0, 5.5 | 0.05, 0.05 |
| 8654487, the generator kept off the two nodes | 78.6%, 62.9% | 95,000, 52,000 | 3.0, 5.1 | 2.0, 0.19 |
| After 04971ac | 51.1%, 57.2% | 199,000, 97,000 | 23, 18 | 1.3, 0.18 |

So no run at that size was free of refusals, and the last two rows say more about the machine than about the nodes. Where the generator had room
(2 cores a node, 1M meters, 50,000 a second, 436e1e4) the share was 93.0%, no node refused a report, and the failover took 1.15 s.

Two comparisons in turn show a gain; both include other work of the same days:

| | before | after |
|---|---|---|
| The busy machine, 1M meters, 75,000 a second: bc3c2d2 once, and the last row's program twice | 92.2%, 46,000 refused | 92.2% and 93.1%, 27,000 and 13,000 refused |
| An idle machine, 3M meters, 90,000 a second: e0e434d and 65b321f, three runs each | 76.0 to 92.3%, 16,000 to 77,000 refused | 90.2 to 92.9%, 0 to 170 refused, failover 1.0 to 1.4 s |

[level-past-the-limit.md](level-past-the-limit.md) has since bounded the search's share, and has stations choose whole transmissions.

## Left

- After an overload, backlog drains at about half of the rate for live reports: `TestOverload` took 102 s for it. Backlog is admitted only
  under half of the limit, so the node never counts as busy, and Full searches are not rationed. That is a guess at the cause.
- A pool that is pressed still makes every rebuilt reading wait 400 ms. [a-storms-searches.md](a-storms-searches.md) has what followed.
