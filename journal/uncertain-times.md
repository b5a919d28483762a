# A report says when its time is a guess

**The problem.** A reading that was spooled across a gateway's reboot got a wrong time if the gateway's clock was wrong on either side, and nothing said so. That was the known issue `spooled-by-a-wrong-clock`.
A gateway whose clock was a day behind leaves the same files as one that was off for a day longer, so the true time cannot be found. But the spool does know which segments are of another boot.

**The options.** None was measured, since none costs a clean report more than one branch.

| option | verdict |
|---|---|
| Ask the kernel whether NTP had set the clock, on both sides. | It would spare gateways with good clocks the flag. But a clock that GPS or a script has set does not say so, and the agent may start before NTP does. It can be added later, with no change of format. |
| A field in each `Report`. | It needs no second way to offer. But it would break the API's bound of 32 bytes on top of a frame. |
| A field in the batch, beside the wait that it qualifies. | Chosen. The client never mixes guessed and measured waits in one batch. |

**How it is stored.** It is one free bit of a report's flags. The log's and the packs' dictionaries of channels already carry that byte whole, so entries, held copies, kept frames, verdicts and readings needed no change.
A program of level 4 would take the bit for a part of the radio's CRC. The first to write it is the node that takes the report, and the leader that it goes to may be older. So intake sets it only once the topology is at level 5, and the shard needs no rule.
Until the upgrade is final, such readings therefore go unflagged, as they did before.

**A reading of several copies** takes a measured time if any copy has one.

**The tests that were replaced.** Both expected failures demanded the true time. `TestOnlyTheReportsOfAnotherBootHaveUncertainTimes` demands that each report be either right to the millisecond or flagged, and that only those of another boot be flagged. Every test of the spool's clock now checks the flag too.
`TestAJumpThatNoAgentNotedMakesATimeUncertain` has the other case, in which the clock jumped while an agent of two releases ago ran. That is flagged only if it puts the report in the future. A rollback by two releases is not supported, so no code was added for the other direction.

**What is left.** One wait stands for a batch, so a measured time of backlog may be off by 5 s.
