# After a restart of all nodes, second passes ended without some readings that they otherwise give

**Found** by a model, as a tester who checked recorded histories. Its cause is not traced.

**How it shows.** `full` meters send frames as two damaged copies, neither of which can be repaired alone, and a station holds the second for up to a minute. All three nodes are restarted in good order, twice.
When no pass is owed any more, 26 to 75 of 1,500 meters lack a reading, in each of four runs with such restarts. In four runs with no faults, or with only splits or single kills, at most one of the same meters did.
One restart of all nodes cost 7 meters a reading, and one wiped node at most 1. Partly the same frames are lost from run to run. With only one kind of damage, and few pairs that came together, a restart cost at most 1 in 1,600.

**The promise.** docs/promises.md: a restart "may cost time, but it never costs a right answer". docs/second-pass.md: a pass goes on after a restart, and "repeats any search that a busy or failed node has lost".

**Where to look.** That the same frames are lost suggests a weaker search, and not a pass that skips reports. A node that has just started may lack what it had learnt of the damage, or the savings that pay for unlikely candidates.
`round.search` in internal/server/secondpass/offer.go calls a search whole unless one was left out, so a pass that runs just then is not repeated.

**Right.** A pass waits until the search is as good as usual, or the manual says what a restart costs.

**Script.** `experiments/finds/testdata/core3/restart-spoils-second-pass`.
