# The seventh release check

The programs of [the sixth check](sixth-release-check.md) and of [its second half](sixth-release-check-of-edges.md) were not kept. So the checker was written again, by a model that had written none of the product.
It is in [`experiments/release-check`](../../experiments/release-check/README.md), whose README has the method.

**In no run was a reading wrong, lost or repeated, or one replica different from another.** But the check found two ways in which an erased meter got a reading from before its erasure.

## The promises

| promise | where | the kind of violation | result |
|---|---|---|---|
| A reading is what its meter sent, in every profile and both versions, and also if it is a repaired `plain` frame. Version 2 waits for the right AppSKey. | promises 1 | `wrong` | It held. No run can show the cap of 0.001 a year. |
| An acknowledged report survives any one node's fault or bad disk, any two with five replicas, and a reboot of all. | promises 2 | `unresolved`, `lost` | It held. |
| A frame that comes before its keys, or from a backlog, is delivered. An agent loses only what it had not yet written. | promises 2 and 3, station | `lost`, `unresolved` | It held. |
| A counter has at most one reading, at one offset on every replica, through imports and splits. | promises 3 | `repeated`, `diverged` | It held. |
| A table or topic has each reading exactly once. Other consumers have it once, or by a labelled replay. That is so through takeovers, and a restore with resent reports. | promises 3, forward, resend | `lost`, `repeated` | It held. |
| A verdict is true, and comes within 10 s. No damaged copy is given up before 4 s. | promises 4 | `untrue`, `late`, `early` | It held. The slowest took 7.2 s, or 9.9 s on starved cores. |
| A refusal has a reason and a time, and service resumes by itself. | promises 4 | `mishap`, `unanswered` | It held. |
| A second pass joins a late copy with its sibling. | second-pass | `unrepaired` | It recovered 66 to 100% of such pairs, and 45% on starved cores. |
| A report that was heard before an erasure is erased, however late it arrives. | meters | `unerased` | **It failed**, by finds 1 and 2. |
| Reports that are heard after an erasure are new data. | meters | `lost`, `hidden`, `unresolved` | It held for readings. For verdicts, see find 3. |
| A standby takes over in 2 s, 5 s or about 10 s, and MQTT's in up to 2 s more. | forward | `silent` | It held in all but one takeover. |

Each scenario that passed also doctored its own record in 18 to 39 ways, and the check caught every one. No bug was planted in the product.

## The finds

1. **A closed link went on sending.** When an uplink failed, the agent closed its connection, but the kernel kept retransmitting the last batches. They arrived when the outage ended, and a node dates a batch by its arrival. Reports were so dated 30 and 55 s late, and passed for newer than an erasure. One gave a reading.
   It showed in `standbys` and in `five`. A station's socket now closes with a reset, which also covers a killed agent. `TestAClosedLinkSendsNothingLater` fails without that, and no later run had the fault. An agent of release 0.5 still has it.
2. **The search kept a copy for longer than an erasure allowed for.** A shard takes a copy that it no longer holds to be at most 15 s old, but the search keeps it for 30 s, and a later copy can bring it back. That gave one reading in `backlogs`.
   With most meters erased and registered again, and siblings 17 to 28 s late, one run had 42 violations. A trial patch, in which the search marked a request as `AfterErasure` if one of its copies was over 7 s old, left none. [Another fix](../bugs/search-outlasts-erasure.md) was chosen.
3. **An erasure also withholds its meter's verdicts of the next few seconds,** until the reports that were waiting have had theirs. The longest was under 4 s. Their readings are delivered. This was not changed. The manual now says so, and the checker allows for it.

## Takeovers

These are the longest silences at each target, in seconds, over the runs of `standbys`.

| the active forwarder | PostgreSQL | Kafka | HTTP | network server | MQTT |
|---|---|---|---|---|---|
| Is killed | 0.6 to 1.2 | 0.7 to 1.4 | 0.7 to 1.1 | 0.6 to 1.1 | 1.8 to 3.4 |
| Is stopped | 0.9 to 1.3 | 1.2 to 2.9 | 1.0 to 1.5 | 1.0 to 1.4 | 1.9 to 3.2 |
| Is frozen | 3.0 to 3.7 | 3.3 to 3.6 | 2.9 to 3.4 | 3.0 to 3.4 | 4.4 to 4.7 |
| Is cut off | 3.1 to 3.7 | 3.4 to 4.0 | 3.0 to 3.7 | 3.1 to 4.1 | 3.6 to 5.3 |
| Is cut from its target | 4.8 to 5.3 | 5.1 to 5.3 | 4.9 to 5.3 | 7.1 to 7.8 | 6.0 to 6.2 |

Kafka's 2.9 s is over the limit. It came just after a split, while a compiler shared the cores. The standby began to take over within about a second, and the rest was not traced.

One guess was franz-go's `Close`, which can wait a second for a fetch session and another for its metrics, and which a takeover calls three times. That was wrong, or at least rare. In 24 timed takeovers on one core, half after a kill and half after a stop,
closing a consumer took at most 27 ms, opening the topic 184 ms, and the whole pause 0.86 s. None of those followed a split.

## Runs

Three scenarios at a time shared six cores, unless the table says otherwise.

| tree | seed | scenarios | result |
|---|---|---|---|
| 3315c11d | 3987193188 | All six at once, at a load of 600 | **Failed**: none finished. |
| The same | 394071650 | All six at once | **Failed**: they starved each other, and only two finished. Those had faults of the checker, and `backlogs` recovered too few pairs. |
| The same | 1631527002 | `restore`, `backlogs`, `standbys`, at about 0.6 of that rate, as all later runs | **Failed** by finds 1 and 2, and by faults of the checker. |
| With each report's own time | 546601948 | `five`, `single`, `restore-five` | `five` **failed** by find 1. |
| With find 1 mended | 2272979582 | All | `standbys` **failed** by find 3, and by Kafka's 2.9 s. |
| With the trial patch for find 2 | 147670569 | All | Passed. |
| 7016853d | 1079226088 | All, on eight cores | Passed. |
| c1d44357, whose checker excuses no verdict after an erasure | 87142572 | All, on eight cores | Passed. |

### Faults of the checker

| it flagged | why that was wrong |
|---|---|
| Two forged copies that shared a true reading's verdict | They were marked `presumed`, and used its counter within a second, as the manual allows. |
| A withheld verdict of a meter that was not erased | Damage had given the copy an erased meter's address. |
| Verdicts that named a reading which no reader had | The reading had been erased before it was read. |
| Late verdicts across a restore | Their reports were acknowledged just before the disks were lost, and came again as backlog. |
| Consumers that had not finished, or had readings in doubt after their replay | Second passes were still delivering. It no longer checks that a replay empties the list. |
| A `tail` that ended by itself | It was started while all nodes were down. |

## What this check leaves out

It has no full or slow disk, long round trip, lost unsynced write, wrong clock, full spool, vouching or accepted loss, and nothing that takes hours.
Unlike the sixth, it has no shared agent, bucket, overlapping faults beyond the promised ones, or addition of nodes, and it checks neither signatures nor a meter's order. Kafka is franz-go's broker, and the network server is a mock.
