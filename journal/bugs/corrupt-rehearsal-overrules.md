# A rehearsal's damaged directory overruled the real restore

**Found** by a model that checked [the fix for a corrupt `history`](corrupt-node-called-given-up.md). That fix caused it, and no release had it.

**How it showed.** One node of a restored cluster started on the rehearsal's directory, whose `topology` and `history` were cut short. It overruled six replicas of the two sound nodes, and 810 of 3,000 acknowledged readings could not be read. Release 0.6 refused such a node.

**Cause.** With a corrupt `history`, a node took its data for that of the last restore. But a rehearsal has the same ids, and [the higher of two lineages wins](rehearsal-overrules-restore.md).

**Fix.** A node no longer guesses. Beside `history` it keeps a file `history-NAME`, of which only the name is read, so damage to its content does not matter. A node with a corrupt `history` goes by that name, and exits if there is none.

**Cost.** Release 0.6 ignores that file and does not write it. So an upgraded node has it only once it has stored a topology, as it does when the upgrade is made final.

**Test.** `TestANodeWithACorruptHistoryJoinsOnlyWithDataOfThatHistory`, and the script of this name.
