# AES with its round keys on the stack

## Problem

`crypto/aes` puts about 512 bytes on the heap for each key, and prepares decryption too. A reading uses four keys on its way through a cluster: one tag check, and a decryption on each replica.
`perf` on a saturated node gave 3.2% to `aes.NewCipher`, most of it allocation, besides its share of the collector. The load generator uses four more keys for each reading.

Assembly for this had been [written and refused](cost-of-a-report.md) before, because promise 1 should rest on the standard library's cipher.

## Options

| option | finding |
|---|---|
| Keep `crypto/aes` off the heap | Tried before. Its block escapes even when a profile inlines it |
| Keep each meter's expanded keys | On paper: 352 bytes a meter, where a session has 90, and six more cache misses |
| AES in plain Go, with tables | Not built. Its time depends on the key |
| **Two functions in assembly for amd64, and the library elsewhere** | Chosen |

The assembly is 80 lines with no branch on data. One function expands a key, and the other runs a CBC chain, which serves both CMAC and the key stream.
Tests hold it to FIPS 197's example and to the library's own CBC on 50,000 random keys, and the frame's frozen vectors and the independent LoRaWAN implementation check all that is built on it.
A mistake could not pass a wrong frame in silence either: it would fail every real meter's tag. That answers the earlier objection.

## What it gains

| `BenchmarkFrame/lean`, ns | before | after |
|---|---|---|
| `Verify` | 631, and 544 bytes | 209, and none |
| `Decrypt` | 585, and 560 bytes | 142, and none |
| `Encode` | 1,604, and 1,104 bytes | 723, and none |

Those were not timed in turn, but the profiles agree. On a saturated node, decrypting fell from 4.5% to 1.2%, and tag checks of clean copies from 2.5% to 1.3%.
So decrypting a reading once, in place of on each replica, is now worth under 1%.

`KeyStream` must stay small enough to be inlined, or its cipher moves to the heap again. The benchmark's count of allocations shows that at once.
