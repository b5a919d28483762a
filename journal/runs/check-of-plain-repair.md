# A check of the repair of `plain` frames

The tester was a model that wrote none of the repair. It also mended [the old counters' bucket](../bugs/misheard-copies-stop-old-backlog.md), and nobody else has checked that.

## The proof and the sum

These were checked by reading and by arithmetic. No forging station was played against real processes.

| claim | result |
|---|---|
| The sum | Right: 0.0008348 + 7 × 640 × 48 × 2⁻³² (0.0000501) + 0.000011 = 0.000896, and 0.000996 with two restores |
| At most one MIC in 64 is near | Right for any copies and any `crc`. Each way holds for at most 2^−agree, and the CRC is uniform when the MIC is |
| Steps 1 to 4 | Right. (32/31)²¹ is 1.95, and *N* ≤ 22 allows nine lost histories |
| The draw | Its input is unambiguous, and differs from that of a clean copy's test |
| No charge goes unpaid | Right. A shared agent's gateways get its half, and the lump is reckoned at the price that follows the mark |
| Failovers | Charges and marks are written before the delivery. The bucket's opening follows from its first charge, so no election repeats it |
| Splits and restores | The top-ups stay within 48 openings, whether or not the parent had repaired. A resent report at a reopened counter pays like a new one |
| The second pass, and a lying `crc` | They reach a MIC only through the same attempt, and change only its chances and its near set |

## On real processes

Three nodes, three agents and the forwarder served a mock network server. There were 460 meters with random payloads and no registered header. Each damaged frame came as three copies with a wrong bit each.
The cases had FOpts of up to 15 bytes, payloads of 0 to 222, port 0, a wrap of the counter, keyless meters, late keys, shared addresses, repeats, a killed node, and a backlog of 15 s without a majority.

In three runs of 980 frames, with true, absent and random CRCs, the server got no wrong frame, and none twice from one gateway. With true CRCs it got 452 of the 480 that had no clean copy.
Of the other 28, 18 were of meters in step at one address that sent within milliseconds, 8 were of the backlog's 80, and 2 had under 15 bytes.

**A node with eight stations or fewer stopped learning for good.** A station had to wait for eight other lessons before its next, and none came. So the headers stayed unforeseen, three agreeing copies had a chance of 0.83, or 0.09 if confirmed, and the price shut them out.
A turn now also ends after 2 s. The search for tagged frames takes its lessons in the same way.

| repaired, of 80 frames, after 500 with a clean copy | before | after |
|---|---|---|
| No CRC | 22 | 80 |
| True CRCs | 80 | 80 |
| One gateway of three gives random CRCs for damaged frames | 80 | not run |
| All give 0 for damaged frames alone | 0 | not run |

The last row is open: a node cannot see that fault in clean frames. The manual now says so.

## A mixed fleet

Two shares of `sim run` played a storm to one cluster for 25 s, with `symbols` damage, water readings and 1,200 readings a second each. Each ran once.
Of the `lean` share's 9,680 lost readings, 9,456 were recovered beside another `lean` share, and 9,457 beside a `plain` one with the CRC. The audits were clean.
At that rate the budget for tags does not bind, so this does not measure the 6.6% that tests add to their price.
