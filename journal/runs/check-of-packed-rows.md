# A check of the packed traces and listings

A model that wrote none of the code read every use of `table.Packed`, and every caller of the traces and the directory. It ran the packages' tests with the race detector, but no cluster near a memory limit.

| what was looked for | result |
|---|---|
| A trace or listing that is held across another read or edit | None. The senders, `plain` ones too, and a bequest copy the trace. Listings are copied as arrays. `remember` holds the open row while bookmarks and the learner run, and neither reads a trace. External ids lie in the cold archive. |
| A race with an image, as in a checkpoint or a backup | None. A capture closes the open row and has scratch of its own. A row is copied before its first change, and packing makes a new array. |
| Two goroutines at one table in a split | None. The traces and the directory each belong to one job. |
| A load that writes rows past the cache of the last row | None. Nothing reads a row before the last part is in. |
| The memory that an import's guards count in advance | **Too little,** by up to 24 bytes a session, or 650 MB at 27 million. With random payloads, 262,144 traces were reckoned at 10.7 MB after one reading each, and grew to 17.0 MB. The guards now count every trace as whole. |

So the guards admit about as many meters as they did before packing.

Three tests had been changed with the packing, and each is as strict as before or stricter. The audit excuses fewer early verdicts. A keyless frame at an address that nobody has must be `unknown_meter`. The test of the traces clones what it keeps, and compares the same bytes.
