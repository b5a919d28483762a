# With one node down, second passes for new keys stopped in any cluster whose history had given way

**Found** by a model, as a tester who read the fix for [pass-moves-past-a-partial-page](pass-moves-past-a-partial-page.md). By the code, release 0.6 does not have it.

**How it shows.** The history has reached `--history-bytes`, and one node of three is down. Two meters are added, one after the other. Then 100 others send damaged frames, and are imported a few seconds later.
With all nodes up, a second pass gives all 100 readings within about 20 s. With one down it gives none, however long one waits, and `status` shows only a few passes owed.
The reports then leave the history. When the node returns the passes end, and the readings are lost for good.

**The promise.** docs/promises.md: a node that is killed "may cost time, but it never costs a right answer". docs/second-pass.md: keys that come within the reach have their reports searched again, and a pass that must wait for an absent replica "searches what they have".

**Cause.** A pass for keys reads back to the start of the feed. Once history has given way for lack of room, or after a restore, that last page is `Partial` on every replica, so `fullest` in internal/server/secondpass/round.go holds the pass for the absent one.
A held pass keeps its place among the `mostBegun` of internal/core/shard/passes, which is two for keys and one for sweeps. So after one import no sweep begins in a shard, and after two no pass for its keys, until the node is back.
By the code, any placed replica that is not current does the same, as on a full disk or behind a cut link. The held passes also search their last pages again in every round.

**Fix.** A held pass whose place another waits for is merged into that one, so both are read and the absent replica's part stays owed. Below level 6 no step can say so, and the held pass ends, as it did at once in release 0.6. A held page's intact frames are now offered too.

**Cost.** While a replica is absent, each new pass for keys reads again for the addresses of those that it has taken over.

**Test.** `TestAPassThatGivesWayIsReadWithTheNext`, and the script of this name.
