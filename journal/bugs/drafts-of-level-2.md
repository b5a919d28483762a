# Data from between 0.2 and 0.3 does not open

**Found** when each commit that brought a format wrote fresh data, and this release was started on it. On the disks of 8d0579b, abef19f and 6699bf9, every node panicked with `log entry: malformed record`. So did 0.3 and 0.5.
The frozen samples could not show it, since the first of level 2 were made for 0.3.

**Cause.** 8d0579b gave level 2 its version numbers: 3 for entries, 5 for snapshots and 6 for checkpoints. The layouts then went on changing under those numbers until 0.3. An entry had plain operations at first, and phrases
by 6699bf9, and got its reports' headers as steps in 3bca814a. The head gained parts, and the rules for counters, twins and kept frames changed too.

| option | result |
|---|---|
| Try each layout in turn | Not built. Nothing in the data says which commit wrote it. 8d0579b and abef19f write one layout of entries and apply it by different rules, so a parser that succeeds could still give other readings than were delivered. |
| **Refuse it, and leave it whole** | Chosen. |

Reading the code showed a worse path than the panic. A checkpoint with such a head counted as damaged, although its checksums held, and its replica would have waited to be rebuilt from others that were just the same.

**Now** an entry or a head of level 2 that cannot be parsed counts as another release's format. The node exits with a message that names those builds, and `restore` refuses in the same words.
An entry that cannot be read ends the process at once at any level, as the panic did, because an orderly stop could save or serve a half-applied one.

`TestDraftsAreRefused` in `experiments/releases` starts this release on the logs of four such commits, and on the backup and checkpoints of one. Each commit's own program then took its disks back, and delivered every reading once.
At first one run in seven failed there. A node had raised the cluster to level 4 in the moment before it exited, and then no program could open the data. Now a node does that only once it has read all of its own, and 18 runs passed.
`TestDraftsOfTheSecondLevelOpen` is the expected failure.
