# A check of the forwarder's window, the passes after an outage, and filling disks

This is an independent check of 0b53a6e7, 05d251d7, d0b7bcf8, fc0f7271, f87cca58, 9fcfa6d0 and 8e8d4f22. Real clusters had three nodes on four cores of a busy machine. [The patch](check-of-window-and-passes.patch) has both probes.

## A backlog overflowed a distant server's buffer

A real forwarder sent 130 readings for each of 1,000 meters, through 100 gateways. The mock server had a default socket buffer, took 4,000 datagrams a second, and answered after 40 ms.
A cell has the readings that first arrived behind their meter's latest, which a real server drops. The last three rows ran four forwarders at once.

| | steady | five times slower after 80,000 |
|---|---|---|
| The fixed window of 64 | 0 | 0, 0 |
| [The window that follows the path](../a-window-that-follows-the-path.md) | 28,192 | 18,302 and 16,515, and unfinished after 35 s |
| An overflow replaces the best rate | 9,719 | 12,700 and 14,299, and unfinished |
| Also a queue of 21 at all times, and few resends after an overflow | 678, 331 | 437, 936 |
| **The same, with that queue only after an overflow** | 409, 828 | 740, 1,039 |
| That, with a buffer of 4 MB | 0, 0 | 0, 0 |

I expected only the second column, since the best rate lasted for up to 20 s. Two more causes were found by reasoning, and mended together.
Linux frees a socket's room a quarter at a time, so a queue of 64 left almost none for a rate that was measured too high. And resends with their probes pass the window by, so they kept the buffer full.

A queue of 21 at all times halved `BenchmarkFleet` at 40 ms and 30,000 offered, from 24,800 readings a second to 12,600, in one run each. So the chosen form changes nothing until datagrams are lost behind a queue.
That still loses readings, since what is on its way cannot be recalled, and nothing shows a small buffer before it overflows.
**So the default is the fixed window again.** The wide one needs `--large-buffer`, by which the operator says that the server has 4 MB. Its narrowing stays, to limit the harm of a wrong claim.

## The passes for live copies

| what went wrong | cause | test |
|---|---|---|
| A pass searched every unexplained report in the history. A real cluster searched 301 again in two runs, where 1 was due, and none without the leap. Mended, it searched 1. | In a quiet shard the pass began before any verdict. A query within 0 verdicts has no limit. | `TestAPassForLiveCopiesLeavesEarlierReportsAlone` |
| A live copy got no pass if it was given up between the writing of `BeginPasses` and its commit. This was shown only on the shard's rig. | The leader took the last `NoteSpoilt` to be still in force. | `TestALiveCopyThatIsGivenUpAsAPassBeginsIsInTheNext` |
| A pass could wait for over half of its reach. This too was shown only on the rig. | The wait began when the node first had time to ask. | `TestThePassForLiveCopiesWaitsForTheBacklogButNotForGood` |

A new leader still begins that wait again, which matters only if a drain lasts about as long as the history.

## What held

These were checked by reading alone. `NoteSpoilt` and the count of retries need level 5, so the logs of releases replay as before. Release 0.5 already reads compressed copies. The subscription's window still bounds what a kill leaves in doubt.
The roster that is saved late lists stations and holders of credentials, which peers supply too. It is not the one on which votes depend.

`TestADiskThatIsTooSmallForTheTablesSaysSo` asserts the same with twice the meters. With the former number, three seeds of four now used half of the disk and stayed ready, so no alert was due. The fourth gave the alert.
