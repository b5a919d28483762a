# A weak match with history hid the frame that two copies showed between them

**Found** by a model, as a tester who checked recorded histories.

**How it showed.** `full` meters sent frames as two damaged copies, and a station held the second for up to a minute. After two orderly restarts of all nodes, 26 to 86 of 1,500 meters lacked a reading when no pass was owed. With no restart at most one did.

**Cause.** The passes skipped nothing. A trace of every search showed that nearly all the lost pairs had been searched together, with a match that history had found and was not certain of.
The decoder was then sure of a wrong frame, and that ended the search before blind repair, which finds such a pair at once. `Full` and `Deep` leave out what `Quick` would find, so no later search gave it either.
The same can happen to a live copy. The restarts probably only put the searches off until history had models of these meters, which was not checked.

**Fix.** `infer.Searcher` skips blind repair only if the match is certain.

**Also tried.** An endless risk budget, with every search `Deep`, lost 37 readings. With no restart and nothing learnt of the damage, none was lost. So neither is the cause.

**Cost.** A search with a weak match also pays for blind repair, which is about 40 µs for `Quick`, and may try more candidates from the same risk budget. That was not measured in a benchmark.

**Tests.** `infer`: `TestAWeakMatchHidesNothingThatTwoCopiesShow`, in which the old rule hid 1,135 of 1,455 frames. The script is `experiments/finds/testdata/core3/restart-spoils-second-pass`.
