# Late keys miss an old copy whose address is damaged

**Found** by the model that built [the second pass](../second-pass.md). It is what remains of `L10-unsure-repair-before-keys`.

**How it shows.** Of 24 lone copies with damaged addresses, whose repair was too unsure to be kept, all were recovered when the keys came at once. None was after 5 s of other traffic at 1,500 readings a second.

**The cause.** Such a copy lies in any shard, under an address that is nobody's. Only its repair ties it to the keys. So a pass searches only the newest verdicts whatever their addresses, and more of them for a larger import.

**Why it is open.** To search all of a day's unexplained reports takes about 23 core-hours at 27M meters, by the scorer's 43 µs each, and every single put would call for that. One such pass a day, or one whenever it is cheap, would end it, and was not built.

**The test.** `simulation.TestKeysFindALoneCopyWithADamagedAddress` passes for recent copies, and is the expected failure for older ones.

## The fix

A pass for new keys now has every shard store that it owes them a *sweep*. A sweep reads all of its shard's unexplained reports, joins them with their siblings, runs the blind searches on each group with no tag trial, and offers only those that give one of the new addresses or show one end of one.
The siblings of every such report are now sought by when they were heard. Before, keys found a sibling only among the last 65,536 verdicts, which was a second form of the same loss.

| option | why not |
|---|---|
| Offer every unexplained report again | The offers are slower than real time with a quarter of the receptions noise, and each sweep would repeat every failed trial. It remains what happens after over 65,536 keys. |
| The keys' own shard reads all the others | Each feed is then read once for every node, and not once. |
| Keep the unsure candidates | A copy has up to 204, and only the keys can tell which is right. |
| Index a verdict by the addresses that it may have had | Every replica would pay for each foreign frame, whether or not keys ever come. |

The first version tested each copy alone, before the join. That missed a transmission whose copies had all lost their address, which `TestKeysFindCopiesThatHaveAllLostTheirAddress` now has.

`TestKeysFindALoneCopyWithADamagedAddress` now runs through kills, power cuts and splits, and `TestKeysFindAnOldSiblingWithADamagedAddress` has the second form.
