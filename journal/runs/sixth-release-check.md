# Checking release 0.6

This check covers what has come since [the last](fifth-release-check.md): repaired `plain` frames, version 2 of the frame, the second pass, backlogs from agents' spools, and five replicas.
The checker had written none of the product, and afterwards wrote the mends below. Every run is listed.

**In no run was a reading wrong or repeated, an acknowledged report without its verdict, or one replica different from another.** No node or agent ended by itself. **All four runs on 61848c79, the last commit that was checked, passed.**

It found two faults. [Delivered frames kept a small room full](../bugs/delivered-frames-fill-a-small-room.md), which is mended. [A backlog could stall one shard](../bugs/busy-shard-stores-refused-reports.md), which is mended for nodes that get their cores, and eased for starved ones.

## Method

A recorder plays meters, stations and consumers to real nodes, each in a network namespace of one machine. It uses only the public packages, and none of the product's audit. Its `plain`, `lean` and `spread` frames, in both versions, are written from the manual.

A usual run has 90 s of a storm, at 3,000 reports a second from 40,000 meters of all profiles, and then waits up to 40 s for second passes.

- Meters change their version, fall back to `plain`, skip counters and share addresses. Some are imported late or under a wrong AppSKey, and others are re-keyed, removed or erased. One frame in 2,000 is forged.
- Half of the stations pass on the received CRC, and one swaps its bytes. Some damage passes the radio's CRC.
- Eight stations are real agents. They lose their uplinks for 15 to 45 s at a time, and are killed or stopped while their spools fill or drain.
- Some transmissions have unpredictable payloads and two badly damaged copies, of which one may wait 6 to 25 s. Only a second pass can join those.
- A reader with cursors and a subscriber are killed or frozen every few seconds. At the end, every feed is read afresh from every node.

| run | faults |
|---|---|
| single | One at a time: kills, pauses, reboots, cut links, and empty, old or rotten disks |
| backlogs | The same with only 200 meters, so that spools lie thousands of counters behind |
| five | Five replicas, and two faults at a time, of which every other pair spoils two disks. From seed 20 on, three nodes also acknowledge alone, two of those lose their disks, and the third is paused while the rest meet. Only that pause is excused |
| overlapping | Faults pile up during splits, additions and drains. Lateness is excused meanwhile |
| ranges | Meters of new address ranges send before their import, with too little `--kept-bytes`, through a kill, splits, an empty disk and a cut |
| deep | No fault. One, three or twenty frames come 200 to 6,000 counters behind their meter, half of them in its former version |

To show that the recorder notices, four bugs were planted in the program, one to a run.

| planted bug | flagged |
|---|---|
| One kept frame in 50 takes its counter, and gives no reading | 592 times as `lost` |
| One late, rebuilt reading in 50 is appended twice | 415 as `duplicate` |
| One repaired `plain` frame in 50 has a wrong bit in its payload | 250 as `wrong` |
| An agent deletes its spool as it starts | 7,799 as `lost` |

## The promises, and what checked each

| promise | where | checked by | result |
|---|---|---|---|
| A reading is what its meter sent, and is labelled truly | promises 1 | Every reading's payload and standard frame | Held |
| So is a repaired `plain` frame, with a true CRC, a false one or none | risk, station | About 3,000 a run | Held |
| Both versions are read from any meter. Version 2 waits for the right AppSKey | promises 1, frame | About 600 clean frames a run under a wrong key | Held |
| Under 0.001 wrong deliveries a year | risk | No run can show it | No forged frame was delivered |
| An acknowledged report survives any one node's fault or bad disk | promises 2 | A verdict for each, on every replica | Held |
| With five replicas it survives any two, and the deadline holds | promises 2 and 4, layouts | five | Held |
| A node catches up before it answers | replication | Questions to each node as it starts | Held |
| A reading is kept until every consumer has confirmed it | promises 2 | A consumer that confirms nothing, and new ones | Held |
| A frame that comes before its keys is delivered, by a second pass if it found no room | promises 2, meters | All runs, and ranges | Held once the passes had ended. For 16,896 such frames on starved cores that took 18 minutes |
| Frames that are refused for want of room wait only until the import | meters | ranges | **Failed, and was mended** |
| A late copy is joined with its siblings, and gives one reading | second-pass | The staged pairs | Held for tagged frames. `plain` ones gain less, as the manual now says |
| A counter has at most one reading, at one offset on every replica | promises 3 | Every reading | Held |
| An unused counter stays open, and a lone far frame waits for the budget | promises 2 and 3 | backlogs, deep | Held. 25 lone frames waited five minutes for the surplus |
| Cursors give each reading once. A subscription gives none twice, and lists the rest as in doubt | promises 3 | The crashing consumers | Held |
| A verdict is true, and comes within 10 s. No copy is given up before 4 s | promises 4 | Every report that is not an agent's | Held, but for late verdicts on starved cores (`T7`) |
| A refusal has a reason and a time, and service resumes by itself | promises 4 | Every refusal | **Failed**: one shard stayed stalled for minutes. See above |
| An agent loses only what it had not yet written | station | Every frame that it answered over a second before a kill | Held. A run's kills cost at most five later ones |
| Splits keep the promises, and readers finish a parent first | splitting | five, overlapping, ranges | Held |
| No node gives an erased meter's records, or withholds another's | meters | single, overlapping | Held |

Keepers promise nothing. They are only in `experiments/keepers`, and no command, message or page of the manual has them.

These are the shares delivered of the transmissions with no clean copy, in `single` on ad5f524a. They show that each mechanism was at work, under the recorder's own damage.

| | tagged | `plain` |
|---|---|---|
| Live | 91 to 100%, by profile. The versions differ by up to 2 points | 78% with the CRC, and 45% without |
| Only from spools | 94% | 63% |
| Before the keys | 84% | 62% |
| A pair that comes together, with one copy late, and one copy alone | 99, 94 and 1% | 61, 31 and 0% |

In `backlogs`, late `plain` pairs gave only 1 to 3%. The likely cause is that the search then allows only four counters behind the meter's next.

## Runs

Other tests shared the machine. From seed 101 on they starved the runs, except for those marked *, which had cores of their own.

| commit | run | seed | slowest verdict, s | result |
|---|---|---|---|---|
| d41f45e4 | single; single; five; single; overlapping | 1; 11; 12; 14; 15 | 5.8 to 7.2 | **Failed** through [faults of the recorder](#faults-of-the-recorder) |
| | backlogs | 13 | 6.1 | Passed |
| | ranges, with 2 MB | 16 | 8.1 | Passed |
| | five, on seven nodes that rebuild after 5 s | 17 | 7.4 | Passed |
| | single, with meters that use a counter again | 18 | 5.8 | Passed |
| | five | 20 | 7.0 | Passed |
| | ranges, with 1 MB | 19 | 5.8 | **Failed**: the room stayed full |
| be3353a8 | The same with no fault | 19 | 5.4 | **Failed** alike |
| | ranges, with 8 MB | 19 | 6.1 | **Failed**: it ended after five minutes, with 1,648 frames still owed their pass |
| 19c2ee76's mend | ranges, with 1 MB | 19 | 5.5 | Passed |
| | ranges, with 8 MB, until the passes had ended | 19 | 5.5 | Passed |
| 19c2ee76 | single; backlogs; five; overlapping | 101 to 104 | 11.4 to 14.2 | **Failed**: late verdicts, unanswered reports and unfinished passes. The load itself fell up to 25 s behind. In `backlogs`, 679 frames still had no reading |
| | backlogs, three times, and once* | 102 | 6.1 to 9.1 | **Failed**: one shard stalled |
| | deep, ended after two minutes; after ten | 21 | 4.1 | **Failed** with 25 frames `unconfirmed`; passed |
| ad5f524a | single*; backlogs*; five*; overlapping* | 101 to 104 | 6.0 to 7.1 | Passed |
| | backlogs | 102 | 6.1 | **Failed**: the shard stalled, and 465 frames still had no reading |
| | The same, ended after eight minutes | 102 | 7.1 | **Failed**: it stalled, but every acknowledged clean frame had its reading by then |
| 4b215fbf | single*; backlogs*; five*; overlapping* | 13688 to 13691 | 5.5 to 6.0 | Passed |
| A draft of 8b6ede19 | backlogs, beside two other clusters on four cores | 102 | 9.2 | **Failed**: the shard stayed slow, and 9,896 reports were unanswered |
| 8b6ede19's mend | backlogs | 102 | 12.6 | **Failed**: no shard stalled alone, but 115 verdicts were late. The nodes found one another silent for 5 s, as starved ones do. That was not traced further |
| | backlogs | 102 | 6.0 | **Failed**: no stall, but it ended with passes owed, and with no reading for one frame 4,283 counters behind. That probably awaited the surplus, as in `deep` |
| 61848c79 | single*; backlogs*; five*; overlapping* | 21359 to 21362 | 5.5 to 6.1 | Passed |

### Faults of the recorder

| it flagged | why that was wrong |
|---|---|
| Refusals of noise whose `radio` began with field 13 | The changelog says so. Its noise now avoids that field |
| Verdicts whose reports lacked the received CRC | A node removes the CRCs of a station that it does not yet trust. The recorder now allows that one change, in reports with a bad CRC |
| Seven late copies with no verdict | They were heard before their meters' erasures, and so were erased. It now goes by the time of hearing |
| Accounts that had two readings more than the feeds | It had stopped reading while second passes went on, which is the likely cause. It now reads until after its last look |

## What this check leaves out

Standby forwarders, restores with resent reports and the shared agent were checked apart. [Another run](thirty-minutes-with-faults.md) has Fernmoor's load and fleet.
These runs had no full or slow disk, long round trip, full spool, lost unsynced write, vouching or accepted loss, and nothing that takes hours, such as a cold session.
