# A check of erasures and floods

This is an independent check of four fixes, and of a far frame in a flood. Nothing in it ran on real processes.
The probes are in [check-of-erasures-and-floods.patch](check-of-erasures-and-floods.patch), except the one with leaps of an hour. The expected failure in that patch does not show its bug, and so fails.

## Another meter's erasure withholds a repaired frame

This came with d468b0ff, and has been fixed since. Each row is one run on the shard's rig. A meter that is not registered sends a damaged frame, the search rebuilds it after 6 s, and the meter is then registered.

| the meter was erased a day before | another is erased during the search | the request has its copies' waits | readings |
|---|---|---|---|
| Yes | Yes | Yes | 0 |
| Yes | No | Yes | 1 |
| Yes | Yes | No, as before the fix | 1 |
| No | Yes | Yes | 1 |

`keepCandidate` asks whether any meter was erased since the copy came. If so, `keepAgain` dates the frame three days back, and the meter's own older erasure covers it. The manual allows such a loss only in the 15 s after an erasure.
The probe has no second pass, so it does not show whether one would recover the frame. By reading, a pass's request is marked `AfterErasure` too. The step now carries the copy's time, and `TestAnothersErasureSparesASlowRepairOfAMeterThatWasErasedEarlier` fails without that. Nobody else has checked the fix. A second pass still gives no such time.

## The other fixes

These were only read.

| fix | finding |
|---|---|
| 54544338 | It only raises a reserve, and one function still decides belief and charge, so the sum is unchanged. A backlog whose wait explains its counters pays no more. At a marked address, that of a meter which sends each minute must leave 18% of the bucket, and not 12%. |
| d0aba487 | `Station.Close` gives up pending reports by its contract, so a reset discards only what was not acknowledged. The agent's own stop was not checked. |
| 56f6fec8 | It changes no packet, and no fault was found. |

## A far frame in a lasting flood

This check did not settle it. It has been [traced and mended](../bugs/flood-starves-a-far-frame.md) since. On the shard's rig, with searches of 256 wraps, a meter's lone frame was 20,000 counters ahead.

| the stranger's flood | at the meter's address | at another |
|---|---|---|
| 25 frames a second, with work of 10,000 a second and a leap of an hour after each second | It expired. | It was delivered. |
| A frame every 20, 40, 80 or 150 s, with work of 2 a second and steps of 10 s | It was delivered. | It was delivered. |

The second row has no leaps, but its flood is so thin that the risk budget is far richer for each frame than in a real one. Why it was delivered was not traced. So a loss in a real flood of three days is neither shown nor ruled out, and no known issue covers it.
