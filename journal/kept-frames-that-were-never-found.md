# Kept frames that were never found

The store cannot lose a kept frame, but a frame that no search finds still expires. The [harsher simulation](harsher-simulation.md) showed three ways for that to happen although the meter's keys had come.
Each now has a test in `core/shard` that failed first.

## Frames that stay kept hid later ones

At an address with more frames than one Retry reads (131,072), it read each station's oldest 8,192. If those were a stranger's, they stayed, and the rest were never read. About 30 unregistered meters that share an address and a station are enough.

| option | result |
|---|---|
| Read all of them in one Retry, in parts | Not built. One station can pile up 300 million frames at an address, and every other address of the shard would wait for minutes, again and again. |
| Go to the next page only when this one's searches are over | Not built. A page of hopeless frames takes thousands of Retries, so the rest stay hidden in practice. |
| A page in each Retry, with a cursor for each station, and another pass if the address became due meanwhile | Chosen. A Retry costs what it did. |

Two things were not obvious. A station that has run out of frames must keep its cursor, or stations with different numbers of pages would each start again and the pass would end only at a common multiple.
And a far search's hint has to outlast the pass, because its frame may be on an earlier page.

## A lone frame waited for a second one

The search in the background was never charged to the risk budget, so what it found needed a second frame. That was so even when the budget was full, which is nearly always.
A meter that changed its profile after 28 unheard frames had its first reading 15 minutes late, or never if it was its last.

Now each step of that search is paid for if its station can afford all of the step, and a find in a paid step is delivered. This replaces the Settler's own paid search, which covered only the newest frame of an address, in its expected profile.

The first draft had a hole. A find calls for a Retry, which searches the found frame again, while frames that matched nothing are left alone. Paying for that second search would have counted the trials of the matches only.
So a search is paid for only when its frame arrives or a session is put, since neither depends on whether the frame matches. `TestAFrameThatAnUnpaidSearchFoundIsNotPaidForLater` holds that.

Removing the Settler's search also uncovered that a frame which is kept late, when the first meter of its range appears, had relied on it. Such a frame now gets the usual search.

## Frames far behind in another profile

The search in a profile that the meter neither sends nor is registered with stopped after 64 wraps of the counter, in both directions.

| option | result |
|---|---|
| No such limit | Simplest, but a stranger's frame took four times as long. Behind 40 of them, a real pair that had come within 9 s no longer did. |
| The limit only ahead of a known counter | Chosen. Behind it, only counters that are still open are tried, and a settled meter has few. For a meter with no counter the search goes a million ahead, which adds a fifth to its cost. |

## The meter moved on while the search ran

[A batch of 50,000 seeds](many-seeds.md) left two frames unfound in one run. The search takes the likely ways first and the remote ones afterwards, and guesses outward from the meter's counter. It read both afresh at each step.
So if the meter was heard in its new profile during the first stage, that way was no longer remote in the second, and got the rest of neither. A counter that moved could likewise put the frame among the guesses that were over.
A search now begins again, with a Retry, when its ways, their odds or their counters have changed by much. The unit test and that seed both failed before, and pass.

## What is left

While the far bucket is under half full, a lone far frame still waits for a second. Promise 1 leaves no choice. A meter that jumps by more than 16,000 counters and changes to an unregistered profile at the same time is found once its profile is registered.
