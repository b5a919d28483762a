# A trickle of readings in doubt stops all forwarding to a network server within hours

**Found** by a tester, which was a model. It came with the fix for [confirmed-readings-listed-in-doubt](confirmed-readings-listed-in-doubt.md). Release 0.6 joins such spans, and was not run.

**How it showed.** The network server ignored one gateway of nine, and nothing else failed. The forwarder's list of doubts grew by a span with each round: one in 6 s at 50 readings a second, and three a second at 9,000.
At 4,096 spans the shard sent it nothing more, and the server got none of the next 1,000 frames of any gateway. `status` began with "healthy", though a later line gave the reason. The forwarder's log gave none. Nothing is lost, but all that waits becomes late, and no confirmed uplink is answered.

At the light load's pace, that would take about seven hours from an empty list. By reading, late readings do the same unless `--settle-late` is given, and one station's backlog among live readings can make the first 2,048 spans.

**Promise.** docs/forward.md, "Readings in doubt": an ignored gateway puts in doubt only the readings that it alone heard. "Late readings" asks for doubts to be cleared every day, and names only full disks as the harm. By reading, its commands settle nothing while a gateway is ignored, since the replay then exits with 1. Only docs/api.md gives the limit.

**Cause.** `consumers.awaitsSettling` supposes that each span is a failure of the holder. But `forward.Subscriber` ends a round, and so lists a span, to get past any reading that is late or set aside. Settling can part spans up to 2,048, and each round adds one more beyond that.

**Script.** `experiments/finds/testdata/clients4/full-list-of-doubts-stops-forwarding`. Another holder of the name stands in for the hours between about 2,000 and 4,093 spans. It showed in both runs, and the control passed. `FULL=1 LIMIT_S=1500` does without that holder, and has not been run to its end: the forwarder passed 2,048 spans by itself, and then fell behind on busy cores at 2,258. While all readings are late, the spans join.

**Fix.** The command `Doubt`, which only forwarders and other holders that list as they go use, joins the nearest spans until 4,000 are left. The ends of rounds add spans and join none, so a round that finds more than 4,000 begins with a `Doubt` that lists nothing. A subscription that never calls `Doubt` still waits at 4,096, with no confirmed reading listed. To join in every claim was rejected, since that is the earlier bug.

**Cost.** Beyond 4,000 spans, delivered readings are listed with the doubtful ones, for any forwarder without `--discards-repeats`. While the trickle lasts, that can be most of the new traffic, and a replay repeats it. By reading, a join can also list again a loss that was skipped between two spans.

That is listed as `joined-doubts-list-delivered-readings`. `consumers.TestALongListOfDoubtsHasNoConfirmedReading` is expected to fail: 4,000 spans list no confirmed reading, and the next lists five. No fix was tried, since a bounded list must either join spans or stop its holder.

**Tests.** `consumers.TestATrickleOfDoubtsNeverStopsItsHolderAndNoneIsForgotten` and `forward.TestARoundThatFindsALongListOfDoubtsHasItJoinedOnce`.
