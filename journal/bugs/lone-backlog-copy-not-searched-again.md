# A backlog's damaged copy got no second pass unless it had a sibling

**Found** by a model that tested [the second pass](../second-pass.md) on three real nodes.

**How it showed.** A station sends its backlog after its live reports, so the meters' counters have moved on. These are the recovered of 300 lone copies of `full` frames, with bursts of 1 to 7 bytes. A second seed gave about the same.

| counters behind the meter's | 0 | 3 | 8 | 96 | 200 |
|---|---|---|---|---|---|
| With the later frames left out | 177 | 174 | 174 | 176 | 174 |
| As found | 174 | 142 | 73 | 75 | 0 |
| Searched again | 174 | 150 | 152 | 138 | 133 |
| And with [the right counters expected](open-counters-drown-the-next.md) | 174 | 174 | 173 | 173 | 173 |

**The cause.** A round left out a late copy whose group had nothing new. But the second search does know more than the first: it expects the counters that the meter has left open.

**The fix.** Every late copy that does not look foreign is searched again. That costs one more test for noise for each unexplained report of a backlog, which now counts as the round's work.
To expect open counters in the first search would give a better verdict. It was not tried, since it would spend live reports' CPU and risk just as an outage ends.

**The test** is `simulation.TestALoneCopyInABacklogIsRepairedBehindItsMetersCounter`.
