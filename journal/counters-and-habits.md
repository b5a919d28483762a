# Counters and habits

`lean` recovered 62.5% of lost readings in a storm and 42% on a normal day, on `bytes`. What is the rest,
and how much of it can the same risk budget buy? Tuning used seed 1 and every model but `pulses`, `fading` and
`mixed`. Times are from a shared machine, and varied by a third.

## What is lost

After this work, in points of the lost readings (`go run ./experiments/layouts misses --seed 5`, without Deep):

| | normal | storm |
|---|---|---|
| One copy, one burst of up to 40 bits | 9.9 | 6.0 |
| One copy, one burst of 41 to 56 bits | 9.4 | 5.6 |
| One copy, one longer burst | 12.9 | 8.0 |
| One copy, several bursts | 22.7 | 13.4 |
| Several copies | 0.7 | 2.1 |

A lone copy has about 31 useful equations. Each bit of burst beyond them doubles the solutions, and buys
0.6 points in a storm and 1.1 on a normal day. So no decoder gets far: the gain is the number of bits by which
it can aim its trials better. Three things gave bits.

| | bits | how |
|---|---|---|
| The expected counter, inside the solver | 1 in the simulator's first frames, 4 or more once counters are predictable | The shard already dismissed seven candidates in eight by their counter, but only after they had filled the list of 64 and a message |
| Learning which kinds of damage occur | about 1.3 | Fixed priors spend over half of the list on kinds that a given network does not have. A clean sibling shows a copy's damage exactly, for free |
| Spending the idle budget | 2.5 on a normal day, none in a storm | See `risk-budget.md` |

Not used: the computed tag, which would mend any burst in the last 12 bytes but is ruled out as a source of
candidates, and the time since a meter's last reading, which the logs do not model.

## Results

`lean`, normal / storm, on the same new logs (`experiments/rivals --seed 5001`), commit d3a9ffb against 1240685.
`fading` and `mixed` were written after the design was fixed, and nothing was tuned on them.

| model | before | after |
|---|---|---|
| `bytes` | 42 / 63 | 47 / 64 |
| `symbols` | 62 / 76 | 67 / 78 |
| `lost-tail` | 19 / 24 | 27 / 32 |
| `pulses`, held out | 54 / 70 | 54 / 70 |
| `fading`, held out | 30 / 51 | 33 / 52 |
| `mixed`, held out | 51 / 68 | 54 / 69 |
| `bytes`, with 5,000 meters that send often, storm only, seed 1 | 63.3 | 66.8 |

No model lost, and `strong` gained 0 to 3 points. `pulses` gained nothing, likely because what is lost there has
several bursts. On the cluster, with 27 million meters and a node killed, a storm went from 62.7% to 64.3% on two
seeds, for twice the failed trials: 4.0 a transmission against 2.0.

## Listing without waste

Going deeper with the old listing would have cost 32 solutions for each one kept, because an anchor's window
must be long enough for its last start. With a basis of silent bursts in which no two share a start or an
end, the solutions with a given start and end are a small span, and their odds are known before they are built.
Only a one-byte counter is tracked through the span. A property test compares it with plain elimination.

## What went wrong

- **A limit on work is the wrong brake for a list.** It cut off the places not yet reached, good solutions
  included. With counters that never skip, which the simulator's short logs do not have, Deep recovered
  less than Full (43.1% of lone copies against 45.1%). One burst now has its own allowance, and gives 46.9%.
  The same flaw cost overlapping bursts 30 points until groups were searched in stages.
- **Pairs had little left.** Lowering their least worth from 2^-4 to 2^-11 gave 0.4 points.
- **Long shots at other addresses are dear.** Each is a message to another shard, and together they made
  carrying candidates 7% of a normal day's CPU. Pricing them by message, not by trial, cost 0.1 to 0.3 points.
- **Habits move between Quick and Full**, and Full leaves out what it thinks Quick gave. A group now keeps
  the habits of its last Quick search.

## Exploding packets

They cost 172 to 226 µs, mostly in listing swaps that were already too many to solve, and in ranking. Both now
stop early. That left 135 to 153 µs, and giving up on copies that disagree everywhere made it 70 to 75. They no longer
move the delivery p99: 61.9 and 61.1 ms with 25% noise, against 62.3 and 61.1 with the noise alone. `lean` still recovers none: 2^40 choices against 35 equations could be met in the middle in about a
millisecond, which at 2,000 a second is two cores.

## Left undone

- A copy with a damaged address is searched although its reading is out. Knowing better needs an index of all
  verified frames by content, on every node.
- The time saved in the solver went into more candidates. In a storm, searching and trying them is still about a third
  of the nodes' CPU, spread over cache misses with no large item. Our commit alone took a storm from 74 to 72 µs a
  report, a storm with noise and a kill from 67 to 59, and a normal day from 42 *up* to 43 (single runs, 534099f
  against ec040db). Later commits cut the messages, and were not timed apart from other work.

## As built

The manual calls habits *damage priors*.

Each node learns how often each kind of damage occurs (bursts of bits, bursts of symbols in either
alignment, lost tails, scattered bits), and how many counters meters skip. It learns from up to 400
damaged copies a second whose transmission was then verified, mostly by a clean sibling, and remembers
about the last 400. No station gives more than one in nine of them, so a network of under nine stations
keeps the broad priors that a node starts with.

Habits decide where time and tag trials go, and never what is delivered. No kind is ruled out, but one
that has become rare gets only its cheap searches: one burst, or three scattered bits.

| effort | runs | least chance for a blind trial, one copy | blind candidates at most | with a prediction |
|---|---|---|---|---|
| Quick | whenever a group gains a copy with new bytes | 1 in 130 | 12 | 8 |
| Full | 400 ms later, unless the transmission is known by then | 1 in 360 | 48 more | 64 more |
| Deep | in place of Full, while the risk budget has some to spare | 1 in 2,000 | 192 more | 192 more |

Each search worker also runs up to 100 Full searches a second on `strong` frames, or 10 on `lean` ones,
without waiting, so a quiet cluster is prompt. A transmission gets at most three.

Searches run on at most half of a node's cores, and never on the clean path. Under overload, Quick
searches come first, then Full ones on `strong` frames and on groups, then those on a lone `lean` copy
or an unregistered address. While a node is close to refusing reports, it runs only 100 Full searches a
second for each worker. A search that is 7 s late, or finds no room, is dropped, and counted in
`reweave_searches_dropped_total`.
