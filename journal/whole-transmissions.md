# Refusing whole transmissions

**Problem.** Offered three times what it can take, a cluster took some copies of most transmissions. Stations already [chose by a shared lot](level-past-the-limit.md), but each had its own window, which halved at its own times.
Under a third of the reports that were taken belonged to a transmission that was taken whole. Deliveries swung, and a report that got through had often waited 10 s.

## The design

Nodes close the highest lots, and receipts say how many. [overload.md](../docs/overload.md#refusing-whole-transmissions) has the rules. These were the choices.

| question | chosen | the rival, and why not |
|---|---|---|
| How does a node know how many to close? | Stations say how many reports they hear, so the share is a quotient | Dividing arrivals by the open share needs no field. But stations that have been refused send only a window's worth, and opening a lot releases a second of its reports at once. Either misleads it. Not built |
| Who decides? | Every node takes the median of the wishes in the beacons | One node for all, as FoundationDB's Ratekeeper, needs an election of its own. The highest wish would let one slow node hold up all |
| When? | Once the credit for bursts is three quarters spent, which takes 3 s | At the first refusal: built first. A frozen node on a starved machine then cost 5.1 s, since reports that had been held back for a second waited until every lot was open |
| What queue does it aim for? | The usual limit of 0.75 s | With 0.34 s, one run delivered 47,000 a second against 53,000. A cluster whose receipts take longer than the aim would also close lots for ever |
| May a late search close lots? | No. It keeps its share of a fifth | A flood of noise would keep lots closed to clean reports |
| What does an older station get? | `OVERLOADED`, as before | With a new reason it would keep its window, and send each refused report some ten times |

## Wrong guesses

1. **I thought that the controller alone set the rate.** In the first run the pulse itself came up to 1.5 s apart, so the controller saw nothing of what lay in the sockets.
   [The groups' workers](losing-a-node-in-a-surge.md) were crowding it out.
2. **I thought that the search should have two fifths of a node that refuses.** With a fifth it fell 5 s behind, since a storm's Quick searches take a quarter. With two fifths (6c513fb) it was 1 to 4 s behind,
   but no more readings were delivered, and `TestOverload` kept 124, 197, 76 and 58% of its peak, which failed. With a fifth, given at once at Refuse, it kept 98, 146 and 104%.
3. **The controller's clock ran slow.** It counted at most 100 ms for a pulse, so that a pause would use up no credit. A saturated node's pulses are 300 to 600 ms, so 3 s of credit lasted for 7.
   Its other timers were stretched alike. It now counts up to 500 ms.
4. **A station forgot closed lots a second after its last receipt,** so that an idle one would ask again. A node that was slow to answer then got ten seconds of late reports from everyone. It now forgets only if it has nothing in flight.

## Results

`METERS=2000000 RATES=270000 DURATION=25s KILL_AT=2s DRAIN=1s PAYLOADS=water benchmarks/run.sh surge` offers two survivors 2.5 to 3 times what they can take. Each row is one run, and all audits were clean.

| | thousands delivered a second, in each 5 s after the first | least, of the most | single seconds | the generator's lateness, ms |
|---|---|---|---|---|
| d50e014 | 117, 106, 101, 114 | 86% | 75 to 132 | 13 |
| A share of two fifths, in turn with that | 91, 96, 93, 94 | 94% | 70 to 122 | 664 |
| The same, for 20 s with 48 shards | 99, 96, 93 | 94% | 65 to 123 | 214 |
| **A share of a fifth (kept)** | 96, 97, 105, 108 | 89% | 80 to 132 | 406 |

So the aim of 90% is narrowly missed by the code that was kept, and single seconds swing as they did, since answers come in lumps of up to a second. Fewer readings are delivered than by d50e014, by 7 to 15%.
In return, the reports that are taken wait under 4 s, and not 10. In the last run, reports that had waited 10 s were taken again from the 20th second on. I did not find why. Stations' queues were full by then.

A patch counted wholeness at half size, with a share of two fifths, for the transmissions of 5 s that had several copies:

| | taken whole | taken in part | of the reports taken, in a whole transmission |
|---|---|---|---|
| d50e014 | 44,937 | 192,445 | 30% |
| With lots closed | 107,849 | 99,683 | 62% |

By my arithmetic, over half of the parted ones have a copy whose middle byte was damaged. The rest meet a change of the closed lots, which moved between 130 and 205.

## Left

- Smoothing the queue and the offer over 1 s should calm that. It kept lots closed too long in the controller's own test, and was not run on a cluster.
- An agent holds at most 2,048 live reports for 10 s, and withheld ones count. One that hears over 300 a second in a threefold overload will spool some reports of open lots.
- Random payloads were not run past the limit.
