# A check of late reports, and of six other mends

The tester was a model that wrote none of the code. The machine was busy, so the times are rough.

## Late reports (eb647a04)

**They stopped a busy station's backlog while some shards waited.** A waiting shard's reports come back as late ones, so the new limit always held some back, and backlog gave way to those. Nothing was lost.

Six real nodes had 12 shards. Each station was the Go client in its own process, which heard 170 reports a second and then got 3,000 old ones. So many of those were acknowledged in 28 s:

| nodes killed | without the limit on late reports | eb647a04 | mended, at two stations |
|---|---|---|---|
| None | 3,000 | 3,000 | 3,000 |
| Two, so a sixth of the reports wait | 2,442 and 2,478 | 0 in both runs, but 2,484 at 30 reports a second | 2,477 and 2,515 |
| Three, so over 40% wait | 683 | 0 | 1,716 and 1,749 |

**Fix.** Backlog again gives way only to reports that wait for the live window. `TestBacklogMovesWhileSomeShardsWait` fails without that.
On the fake clock, a new report still waits at most 1,152 ms after an opening, whether the cluster was shut for 10 or 30 s. The real restore was not run again.

**What remains.** Enough waiting shards fill the live window too, as they did before. That is listed as `waiting-shards-hold-up-backlog`.
On a fake clock, a caller that offers 170 reports a second, each 1.5 s old, over a round trip of 1.2 s, had some wait 9.7 s and not 1.2. That follows from the documented limit, and was left.

The opening's test allows 1.5 s, which is sound: it sees 4,608 ms without the limit. The change touches neither the dating nor the dropping of a report.

## The others

| mend | check | result |
|---|---|---|
| Kafka's takeover (b87e5a06) | The release check's `standbys`, and two runs with 109 kills, stops, freezes and cuts of the active forwarder. Some successors were killed as they took over. The broker was `kfake`. | Those two runs gave the topic 67,460 records for 67,460 readings, and repeated none. |
| Rounds of second passes (bbe96a5c) | 4,000 meters of a new range got their keys late, amid eight freezes or cuts and a split. | Five rounds failed, two of them for a change of leader. No clean frame was lost. |
| A feed's failed write (bd9e4480) | `chattr +i` on a real node's feeds, and then on all its data until the traffic had ended. | The alert ended in 0.2 and 1.0 s. With the mend undone, it still stood after 45 s. |
| Appeals (2b05bc10), ports (54c16039) and starved looks (93685c26) | Reading only. | Nothing was found. |

The first runs of the Kafka and feed scenarios failed with lost readings, since their scripts never imported the late keys. Both passed with that import.

With a backup that keeps deleted records, `TestExternalIDsOnDiskOutlastASplitAndARestore` found 12 of its 30 ids.
The new `TestNoShortCutDelaysAnElectionBeyondAllPatience` still passed, on its default seeds, with a group's `patientFor` doubled. So it does not guard that constant.
