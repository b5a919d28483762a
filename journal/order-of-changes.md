# The order of a group's changes

## The problem

Testers, who were models, found four changes of membership that stopped a shard or never ended. All four lay in `View.Next`, which took the first node by id wherever it had a choice, and let a voter go only if every other was current.

## The rules

1. **The fourth vote waits until the fifth can follow.** Four voters are worse than three or five: they need three votes, two of them share a site, and marks do not count. So every voter, and every placed node that is not dead, must be current first.
   A sound voter of five likewise leaves only when the next can follow it, which needs a leader that stays.
2. **A new vote goes to the zone that has the fewest,** and no exchange makes a group rest on a zone that it did not rest on at either end.
3. **The least useful voter goes first:** one that is not placed and does not follow, then a dead one that is placed, then one that is behind.
4. **A voter may go if a majority of those that remain is current.** One that is alive also waits until all that should vote are current. A dead one that is not placed waits for nothing while the group has more voters than its size.

## Why that is safe

No rule of an election changes, and each step is still one joint change of at most one vote each way. Rules 1 to 3 only put steps off, or choose among steps that the last release could take under other ids.
The one exception is that a dead voter of three now gives its vote to a newcomer before the fourth is given, and not after. That is the step of any replacement among three. [The fifth vote](who-may-vote.md#the-fifth-vote) still waits for all five to store the membership of four.

Rule 4 allows new steps: from five voters to four, and from four to three, beside a voter that is not current. For three voters, a majority of the other two is both, as before.
Take a candidate with any earlier membership. The change that followed it was stored by a majority of that membership. The candidate needs a trusted majority of it, or everyone, and either meets the first majority in a replica that is not bad, which refuses the candidate's log.
That count never asks who was current when the change was proposed. A joint change ends only once a majority of whole replicas in each half has it, as before.
A majority of the remaining voters is current, so at most one of three or four has a bad disk, which is what those sizes allow.

Only the leader applies these rules, and the log holds their results. So they need no level, and a group may mix them with the last release's.

## What else was considered

| option | why not |
|---|---|
| Go from three voters to five in one joint change | It would never rest on one site. But it could end only once all five had stored it, or two bad disks could undo it. No other change can begin meanwhile, so a node that was lost at that moment could never be replaced |
| Give no fourth vote while the fifth node is dead | After an accepted loss, the lost nodes are replaced in turn, and the last but one would never end. Five voters with that node dead outlive no more than the four do |

## What it costs

A growth's first newcomer has no vote until the second has its copy, and a node that stays behind holds a growth up. The command names that node.

**What remains.** Among three sites, four voters always have two in one. A group passes through them for four commits, and stops if that site fails just then.

## How it is checked

`search_test.go` in `internal/core/quorum` visits every state of three to seven nodes in up to three zones, of which up to three are dead, empty or slow, under every placement of either size.
So it also covers each change that is reversed part way. No step may lose a failure that both the present voters and the placement outlive, and a group may rest only at its placement, or for a placed node that is not current.
