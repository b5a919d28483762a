# A check of version 2 of the frame, refused input and uncertain times

The tester was a model that wrote none of that code.

## Finds

- [A fleet whose list named no version gave no readings](../bugs/unlisted-version-stalls-a-fleet.md). Fixed.
- [Figures and answers took a guessed time for a fact](../bugs/guessed-time-taken-as-fact.md). Fixed.
- [A consumer could be removed with no ticket](../bugs/L14-calls-out-of-order.md). Fixed. A late confirmation with none is listed.
- [An honest list of two makers' EUIs was refused](../bugs/address-read-as-exponent.md). Fixed.
- Crowds from before level 5, and what verdicts tell a forger, were only in the journal. Both are now listed.

## What found nothing

Each is one run on three real nodes.

- The AppSKeys of 300 meters changed between right and wrong every 50 ms, under 7,500 frames of version 2. One run killed a node, and one had only damaged copies. Every reading came once, with its true payload.
- A cluster of level 4 was upgraded a node at a time, and made final. Each step had clean, damaged and uncertain reports of both versions. All 1,200 readings came, those that old leaders had kept too. None differed while any one node was down, and only those after the last step were flagged.
- A real agent's spool was made to name another boot. Just its older reports were flagged, whether clean, rebuilt or kept for late keys.
- By reading alone: every trial in the other version that can deliver is charged, so the sum of risk stands, and a thaw restores a session's version.

The simulation still has no uncertain times. The forwarders, the C encoder and splits were only read.

## The changed tests

| test | verdict |
|---|---|
| `TestNoRightReadingIsCorrected` | As strict. It checks each key's name, and `test/commands` checks the payloads. |
| The three crowd tests in `verify` | Stricter within the limit, with nine sizes of shard. But no test was left for larger crowds, which still exist, so one expected failure is back. |
| `TestShardsAreSplitOnlyWhileARebuiltNodeHasRoomForTheirKeptFrames` | Milder, as planned: it protects the disk, and not `--kept-bytes`. The manual now says so where it gives that limit. |
| Version 1's vectors with FOpts on port 0 | As strict. All others must match byte for byte, and these must still verify. |
| `TestNoFormerLeaderCorrectsWithAnOldKey` | As strict. It needs version 1 for its garbage, and a ticket. |
| The script `replaced-session-cannot-be-mended` | As strict. It names the one wrong key. |
| Both tests of `spooled-by-a-wrong-clock` | They demanded a time that nobody can know. Each time must now be exact or flagged. |
| Kafka's record in `test/formats` | As strict. It compares the whole record, with one more field. |

The tester changed three tests of the simulation, which now take a ticket for `Unregister`.
