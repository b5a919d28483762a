# New seeds for release 0.6

The goal was that both simulations pass 10,000 new seeds. The replicas' simulation met it. The whole-node one did not: its large sweeps ran before the fixes below, and the later ones had only the idle time of a busy machine.

## Whole nodes

| commit | first seed | single | overlapping | failed |
|---|---|---|---|---|
| d41f45e4 | 86000000 | 2,797 | 2,825 | 5 |
| 6b521af9, after the fixes | 86200000 | 538 | 505 | 0 |

These are the runs of `TestFiveReplicas`.

| commit | first seed | two | overlapping | resized | failed |
|---|---|---|---|---|---|
| 315d71b7 | 86100000 | 1,413 | 1,388 | 1,396 | 1 |
| 21e1f4a1, after the fixes | 86300000 | 175 | 142 | 143 | 0 |

An `o` marks an overlapping run. Each seed passes on its own commit with the fixes applied.

| cause | seeds |
|---|---|
| A later copy of another frame [revived an erased one](../bugs/later-copy-revives-erased-frame.md). | 86002737o |
| An erasure was [refused just as the upgrade became final](../bugs/ids-refused-as-upgrade-ends.md). | 86001803o, 86001841o |
| The harness compared the accounts' lost readings with what consumers had a second later. In that second 8 and 2 more readings came, so the accounts had been right. It now compares them with what had been delivered when it asked. | 86002539, and 86100229 of `resized` |
| The harness called a shard stuck that was catching up after a leap. See below. | 86002469 |

In 86002469 there was room to search for only 19 frames' counters, which caused 99 of the 174 pauses. The harness allows 1,280 entries, which stand for 20 s. This shard wrote them in 12 s, and caught up after 13 s.
A limit of 20 s in place of the entries was tried first, and was weaker. With a planted bug that never clears the oldest stamp, 11 of 80 seeds failed before, and 10 with that limit.
So the limit in entries stays, and a shard gets the rest of the 20 s only while that stamp is still being handed on. The same 11 seeds then fail, at the same entries.

The seed 1 of a staged test on d41f45e4 also showed that history [missed a flipped parity bit](../bugs/parity-bit-beside-a-burst.md). That was a fault of the decoder, and the test is unchanged.

## Replicas

On ad5d1c96, the `TestRandom` tests ran with `-first 86000000 -seeds 10000`. None of the 56,495 runs failed. That was before the fixes, of which none touches `internal/replica`.

| test | runs |
|---|---|
| `TestRandomFaults` | 29,166 |
| `TestRandomGaps` | 7,332 |
| `TestRandomMoves` | 5,000 |
| `TestRandomVouches` | 5,000 |
| `TestRandomForces` | 3,333 |
| `TestRandomFaultsAmongFive` | 3,332 |
| `TestRandomFetches` | 1,666 |
| `TestRandomCrashLoops` | 1,666 |

## Planted bugs

On 6b521af9 all 83 were caught, and the seeds that caught them were recorded anew.
