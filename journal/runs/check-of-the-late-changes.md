# A check of release 0.6's late changes

A model that wrote none of them checked them on 3315c11d. It found no lost reading and no wrong answer. It mended one misleading log line, and nobody else has checked that.

## A table file that failed its checksum

One run of `TestFullDisksAndRestarts` logged that as it ended. The test unmounted each small disk before it killed the node, and the scrubber said the same of a missing file as of a rotten one.

| on three real nodes, twice | complaints of saved state |
|---|---|
| Eight restarts on a full disk under load, and then 30 s of scrubbing | None, and the audit passed |
| One node's disk is then unmounted, as the test did | That node's, within a second. The first run gave the very line. The second had the mend, and named the missing file |

The log of the run that showed it was not at hand, so this is the likely cause, and not a proved one. The scrubber now gives the cause that it met, and `TestScrubBlamesNoChecksumForAMissingFile` fails without that. The fault tests kill a node before they unmount its disk.

Reading found no way for a sound node to write such a file. The checksum is of the writer's own buffer, a failed write moves no mark, and a file is deleted only after its mark has been withdrawn.

## Elections over long round trips

Giving way only withdraws pre-votes, once in a term, so it can cost time but no safety. The rule about a stale rival now has two tests, `TestNobodyGivesWayToARequestThatItsLogHasOutgrown` and `TestRivalsNeverGiveWayInARing`. Both fail without it.

Five real replicas in three sites took 1,000 packets a second. Every audit passed.

| round trips, in ms | faults | reports | longest wait for a receipt |
|---|---|---|---|
| 80 | 16 power cuts of one node, of 0.4 to 3.2 s, with 3 s of rest before each | 426,141 | 1.97 s once, and otherwise 1.1 to 1.3 s |
| 80 | 14 with no rest, of one node or any two: no power, cut off, mute or deaf | 211,140 | 3.2 s for two nodes, and 3.0 s for one |
| 10, 80 and 200 | The same | 221,380 | 2.7 s for two nodes, and 1.3 s for one |

The second row exceeds the 2 s and 3 s of [the layouts](../../docs/layouts.md). Each of its faults began as soon as the last had healed, though a station takes 5 to 30 s to get a new standby, and a compiler shared its cores. [Neither was the cause](../one-verdict.md#a-short-cut-teaches-patience).

## What was only read

| change | finding |
|---|---|
| A bare `EOF` is tried again | It allows no new kind of repeat. Every single call was already repeated after a broken connection or a timeout, which leave its outcome unknown too. A handler's own `EOF` is kept apart from the node's. |
| A standby in another zone | A standby carries no reports, and each link gives back its unanswered ones when it ends. The runs above used it. |
| Trimming a segment that no replica has | Every path still requires the segment to end before the first needed record. |
| The age of a rebuilt frame | It goes by replicated state alone, and only from the fifth level on. Its [cost](../bugs/later-copy-revives-erased-frame.md) is as stated. |
| The collector's headroom, and huge pages | The headroom has a floor, and no difference can wrap. The one write is a zero inside a new array. A page that is shared gets only advice, which keeps its bytes. |
