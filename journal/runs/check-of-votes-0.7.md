# A check of the fixes to accepted losses and elections

A model that wrote none of them read the changes that [who may vote](../who-may-vote.md) describes, and those to accepted losses. It ran them as separate processes, on six cores of a very busy machine, and found no regression.
Each recorded run was made once, at 200 to 1,000 reports a second, and judged by an earlier tester's checker.

## Beside release 0.6

- `TestUpgrade` passed: calm, with every node paused, and with every disk rebuilt.
- Nodes of both releases outlived wipes, an old disk, a pause, a partition, restarts beside an absent node and a reboot of all, and then went back. So did a node that was killed 24 times in a row, with its marks and without.
- A survivor of this release accepted a loss after it had been cut off, and filled two empty nodes of 0.6. It was then killed, and started as 0.6. Every node had the same record at every offset. Whether it replayed its fork or loaded a checkpoint was not noted, and only feeds, totals and sessions were compared.

## With this release alone

- Single faults passed, and so did five replicas with splits and two faults at a time.
- A growth to five with a node down served on, also with a second node down. It ended when the first returned, and two wiped disks then cost nothing.
- Losses were accepted on two cut-off survivors of five, on a survivor that was cut off as a split began, and on one whose disk had been full. No offset was used twice.
- One run among five failed through its own script, which waited for a healthy status without `cluster discard`. It passed once that was added.
- The five scripts that showed these bugs passed, as did eight tests of `test/faults` for vouching, power cuts, growth and accepted losses.

## The two costs

**The wait beside an empty voter** takes three faults: one node has lost its vote, a second has an empty disk, and the third has rebooted. With an empty disk beside a running or a restarted process, or with two reboots and sound disks, the groups served.
`status` named the missing node and the right `cluster vouch`, and either ended the wait with nothing lost. The exception for a reboot that no node can confirm already covers it.

**Repeats** come only with `accept-loss`, which gives up the promise against them. After a power cut under load that left one node, 2 records got new offsets, and none did with release 0.6. After one in a quiet cluster, none of 3,000 readings came again.
The page on the API spoke only of lost readings coming again, and now names these too.

## Tests

The quorum test has one more rule and the simulation one more hook, so both are as strict as before. The new simulations run on seeds and simulated time.

## Not tried

A thaw beside nodes of 0.6, forwarders across such a loss, and the three overlaps that [can still use an offset twice](../bugs/accepted-loss-reuses-offsets.md). The fix for disabled sessions was only read, and run by its own script.
