# What applying an entry costs

## The problem

Applying is a third of a saturated node, and the leader a sixth. A profile suggested four changes: apply the log's compact form directly, write it at once, decrypt once, and prefetch a batch's rows.

## The method

`BenchmarkSaturated` in `core/shard` has four shards of 562,500 meters each, 1,800 stations, three copies of each reading, and one damaged copy in six. It times the leader's writing, its applying, its hearing of the result, and a follower.
"All" is the leader and two followers.

The machine was shared and busy, and one build's time moved by 15% between runs. So all builds of a comparison ran at once on one core, each timed by its thread's CPU, on three cores side by side. Ratios then mostly agree within 3%.
That keeps the caches colder than on a real node, and the absolute times (3.5 to 4.4 µs a report) mean little.

## Each change by itself

Each cell has the three cores' ratios to the build without the change.

| change | writing | a follower | all | kept |
|---|---|---|---|---|
| The split, with the compact form written and read directly | 1.08, 1.07, 1.05 | 0.98, 0.99, 0.96 | 1.03, 1.03, 1.00 | Yes: one pass and one form less |
| A check in the table of phrases, so that a new one does not visit the ring | 0.93, 0.95, 0.94 | | 0.97, 0.99, 0.98 | Yes |
| Stations' last reports are read together | 0.92, 0.97, 0.96 | | 0.95, 0.99, 0.99 | Yes, five lines |
| A list of the prefixes in use, and a short way for a usual frame | 0.97, 0.99, 0.98 | | 0.97, 0.99, 0.99 | Yes. Hearing took 0.87 to 0.93 |
| Arrivals are stored after a batch | | 0.98, 1.01, 0.99 | 0.98, 1.02, 1.00 | No |
| That, with `PREFETCHT0` for rows 12 operations ahead | | 1.00, 1.04, 1.04 | 0.98, 1.02, 1.03 | No |
| Those, and the same for phrases and stations | 0.98, 0.97, 1.02 | 1.01, 1.01, 1.05 | 1.00, 0.99, 1.03 | No. It is `experiments/prefetch/ahead.patch`, for commit aa90c8c |
| No replica decrypts at all, as a bound | | 0.94, 0.95, 0.94 | 0.96, 0.97, 0.97 | No |

Against the last release, the final code takes 0.90 in writing, 0.88 to 0.90 in applying, 1.01 to 1.04 in hearing, and **0.90 to 0.91 in all**. The log has the same 48.8 bytes a report, and a meter the same 183 bytes.
Over half of that gain is the faster AES, which came before these changes.

## Wrong guesses

**Expanding was 6 points of the profile, so skipping it should save them.** It saved 1 to 4% of applying. A verdict's record must be put together for the feed in any case, and the rest was cache misses on the ring and the stations.

**A real prefetch would hide the misses behind useful work.** The instruction itself then took 27% of a follower's time. The likely cause is that it waits for the page walk, which is long in a virtual machine; there were no hardware counters to show it.
The loads in tight loops, which the shard already had, do as well without assembly.

**Atomic stores of arrivals were the hottest line.** They were only where earlier misses were waited for.

**A smaller table of phrases would do.** At half the entries the log grew by 1.8%, so it has as many as before, and takes 128 KB for each shard that a node leads.

## Why every replica still decrypts

With AES on the stack, not decrypting at all saves 3% of the shard's CPU, and decrypting once two thirds of that. The plain text would add 40 bytes a reading to the log, which is 27%.
Decrypting only when a reading is served would need the key for as long as the reading, and keys must go when a meter does. Every replica also needs the plain text, to predict the meter's next reading.

The aim of a third off applying is missed. What is left is spread thin: no function has over a tenth of a follower's time, and the largest are the first touch of a session's three rows.
