# A check of `forward http`, evidence, packages and the counts of retries

All runs used the real programs as separate processes, with three nodes on one machine.

## Finds

| find | shown by | cause and fix | afterwards |
|---|---|---|---|
| Over HTTP/2, `forward http` repeated readings without `--discards-repeats` | A receiver in Node stored 1% of the batches and then reset their streams with `PROTOCOL_ERROR`. 232 of 23,635 readings came twice, and none with `INTERNAL_ERROR` | Go 1.26's built-in HTTP/2 posts again after that code. The forwarder now uses that of `golang.org/x/net`, which does not | None twice, and 46 in doubt |
| A busy shard counted almost no saved retries | 2,500 confirmed readings a second in one shard, which is the share of 27 million meters that are all confirmed. It counted 376, from the run's last seconds, and four shards counted 1,436 | The ring dropped each watch before its 10 s. One that has waited 5 s is now judged as it goes | 1,439 in one shard |
| Retries were heard from meters that sent none | 108 in that run, and 106 with four shards | A lagging copy's station passed a Bloom filter of 64 bits. The same 16 bytes now list four receptions | 0 |
| A reading that waited for its keys saved a retry | Two damaged copies, and their meter 15 s later | Only a station's backlog was left out. Kept frames and second passes now are too | 0 saved |
| `explain --postgres` verified a row that had been emptied | `SET payload = '', relayed = true` | The row's own word excused its payload. The frame's port must now be 226 | Refused, in the package's test |
| `--battery` refused an interval of `1d`, and `water =` named another type | The dashboard's field in Chromium | Days and spaces are now taken | Taken, in the package's test |

A larger ring was the other choice for the second. It would double a megabyte in every shard, and only move the limit as far.
HTTP/1.1 alone was the other choice for the first. But each run's ten or so reloads of nginx put 19 and 5 readings in doubt over HTTP/1.1, and none over HTTP/2.

## What the manual now says

- A forwarder that was frozen for 6 s and replaced posted 34 readings as it woke, after later ones of their meters. They were in doubt, and it took them off the list. HTTP has no way to fence it.
- A meter's order holds while it keeps its address, since another address may be in another shard. This follows from the design, and was not run.
- systemd prefers a program in `/usr/local/bin` to a package's. This was not run either.

## What held

- Eight consumers each took 23,600 readings of 1,000 meters, in two runs of a minute. Meanwhile every shard was split twice, a node was killed, and nginx was reloaded every 6 s, with limits of 32 kB and 100 requests a connection.
  Receivers in Node, over plain HTTP, TLS and HTTP/2, cut connections before and after storing, and gave 400, 429, 500 and slow answers. Two shares with standbys were killed, stopped and frozen every 2 s.
  No reading was lost. Apart from the above, none came out of order, or twice without `--discards-repeats`.
- Fifty meters were erased while the receiver gave 429 or 500. None of their readings was posted 7 s later, or by `--replay`. A forwarder that was frozen throughout posted one as it woke.
- 200 recovered rows verified for each of `full` in both versions, `lean`, `spread`, `strong` and repaired `plain`, in a storm with FOpts and ADRACKReq. A changed address, counter, port, kind of frame or payload was refused.
- The packages for `amd64` and `mips` matched their checksums, and the program of the unpacked one ran the demo. Its dashboard showed the new columns, and put the battery's gain in both exports.

## Not tried

Late answers from a real gateway, the counts of retries across a restore, an upgrade or a midnight, evidence of a meter with no AppSKey on a cluster, and installing a package with `dpkg`.
