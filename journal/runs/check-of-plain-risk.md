# A check of the risk of `plain`

The tester was a model that wrote none of the code. Its finds were shown in package tests, and not on separate processes.

| claim | result |
|---|---|
| The sum | Right: 0.0008348 + 0.0000429 + 0.0000010 + 0.0000100 = 0.000889, and 0.000975 with two restores |
| The proof's five steps | Right, and the code follows them. (32/31)⁶⁵ is 7.87 |
| A mark is dropped only by its own session | [Wrong, and mended](../bugs/neighbour-sweeps-a-mark.md) |
| Failovers, splits and restores | Right by reading. A third restore of one backup can add 0.0001, with the 6.6% |
| Far counters and the glimpse | Their trials are charged, by reading. The search uses no network key |
| "Whatever stations send" | Untrue beside `pairs-confirm-a-guessed-mic`, whose rule the release before has too. We found no fix |

| changed test | verdict |
|---|---|
| The crowds' limits and overdraft | Stricter in all: three opening balances for four, and no overdraft. It no longer checks after each ground |
| A wrong AppSKey's `bad_tag` | As strict. The meter must still be named |
| `TestTheCapHoldsWithAnyNumberOfShards` | Stricter |
| The schedule's CRC | As strict |
| `gave_up_early` | Milder than the promise. It exempts every copy with a good CRC, and the promise only those that are no data uplink. Since mended, and copies with a bad CRC are no longer exempt either |

These are open:

- The marks of sessions with wrong keys stay for good, and may fill their room. One attempt did not show it.
- At the budget alone, with no silence or second frames, 1,000 sound first frames all waited straight after 10,000 wrong keys, with 1 to 8 stations. Refunds made no difference. After 500 wrong keys and with 8 stations, 9 in 10,000 waited with refunds, and none without.
- Refunds were not run across a real restore or split, and the second pass's own code was not read.
- Two attempts did not show that meters in step drain the buckets, and we did not find why. So that has no row in the known issues, and is not refuted.
