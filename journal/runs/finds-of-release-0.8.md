# The testers' scripts, run on the way to release 0.8

Models did all of this, on one busy machine. The run had the 271 scripts of earlier releases' bugs, and the ten finds on release 0.7, against 7266baf9. **All ten passed, and 261 of the 271.**

## The other ten

| script | on release 0.7 | why it did not pass | now |
|---|---|---|---|
| `spool-never-synced` | Passed | **Broken.** With no forwarder, a power cut lost the frames that the network server had missed. | [Mended](../one-sender-of-late-frames.md#the-frames-that-no-forwarder-gets), and passes as written. |
| `hours-ignore-servers-spool` | Passed | **Broken,** for the same reason. An outage of 72 s lost 6,174 frames, while `status` promised 360 s. | Mended. It passes as written, but only because `status` now says 0 hours. With the outage held at 72 s, the 4 MB spool lost 3,176 frames, and `status` had said so beforehand. |
| `dead-connection-stops-http` | Passed | **Broken.** A batch that had timed out was halved on the same dead connection. | [Mended](../bugs/dead-connection-stops-http.md), and passes as written. |
| `second-pass-floods-the-search` | Passed | It judges a fixed rate, which spare time has replaced. Its adapted copy showed that passes **did delay live repairs**. | Mended, and that copy passes: see below. |
| `reboot-strands-a-cold-backlog`, `noise-builds-unused-tables` | Failed | They are known issues. | The same. |
| `emptied-shard-leaks-erased-backlog`, `lost-machine-doubts-seconds`, `standby-takes-over-as-server-returns` | Could not run | As then. | [The copies for 0.7](../bugs/adapted-scripts-0.7.patch) pass. |
| `handover-before-upgrade-takes-reports` | Could not run | It upgrades from release 0.5. | It passes from 0.7. |

[One patch](../bugs/adapted-scripts-0.8.patch) has the two new adaptations. **No second reader has checked them.** The whole set was not run again after the fixes, but seven more scripts near them were, and passed.

## A second pass on contended cores

The adapted script fails if any live reading is not repaired within 4 s, or if reports are searched three times over. It fails on db888d70, where the bug was found. Three nodes each take themselves to have two cores.

A pass's longer searches shared their queues with live ones, and their cost shows only after their wait for siblings. They now have queues of their own behind the live ones, and a pass holds back while those are a second late.

| script | cores for all three nodes | live readings not repaired in time, before | after |
|---|---|---|---|
| First form | Three | 343 and 0 of 2,500; 0 and 0 of 2,000 | 0, 0 and 0 |
| First form | Two | 60 and 0 of 2,000 | 1,202, 10, 0 and 0 |
| First form | Two, beside a busy loop | 49 of 1,500 (release 0.7: 0 of 2,000) | 17 and 39 of 2,000 |
| **Last form** | Two, beside a busy loop | **27 and 89 of 1,500** | **0 and 0** |

The first form nearly made us drop the fix. Its misses never came at all, and in the one run whose metrics we read, they were just the searches that had no received CRC. A node trusts a station's CRCs only after three clean frames on that connection, and the script's stations sent none by then.
We infer that stations had moved to other nodes, and that the 1,202 had that cause too. The last form sends clean frames, as real stations do, and its misses were all merely late in the run that we followed.

A contended node still sheds some hundreds of a pass's searches, and the pass repeats those pages. Its reports were searched 1.6 to 2.7 times each.

## The last tester's leads

| lead | what it was |
|---|---|
| With `--history 1m`, 16 of 1,050 pairs that only a second pass can join gave no reading. | Their reports had expired. With a fault every few seconds, 19 of 845 were missed again. The same seed with the default history missed none of 783, and 52 of those came over a minute after their first copy, since passes wait while a node is cut off or catching up. A gentler run with a minute of history missed none of 1,049. |
| The table had 146 rescued rows, and `status` 144. | Erased meters' rows. A clean copy's verdict is withheld once its meter is erased, so a forwarder that is behind cannot clear the row. With three such meters the table had 13 against 10, and without them the right count. |
| A deaf gateway's metric was absent after a rolling restart. | With nothing acknowledged, all three gateways' faults were absent at 0 and 5 s, and there from 10 s on. |
| `explain` said that a tagged frame "has only a MIC". | The text was for `plain` frames alone, and is mended. |

## Other forms of the field's finds

Of 27 files that are not plain UTF-8, such as archives, encrypted files and a database, `meters import` read the one in UTF-16 with its mark, and refused the rest. It called 18 of them not text. Two with a binary tail had bad rows, and five had no header. One made-up RTF file, which has bare carriage returns, was blamed on those.
`frame tag-keys` had a reader of its own, which blamed a compressed list on its first EUI. It now shares the import's. The other six kinds were only read again.

## New seeds

Of 765 runs of the simulation from seed 6600000, one failed, for [an old bug](../bugs/former-clock-refuses-reports.md) that is now mended.
