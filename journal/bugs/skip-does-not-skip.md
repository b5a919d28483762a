# `--skip` did not skip without `consumers skip`

**Found** by a tester, which was a model, while it tested the clients and forwarders on 001dc447.

**How it showed.** A forwarder that was given only `--skip` exited, and asked for `consumers skip`, although the manual of 94be405 says that the flag does both. Nothing was lost.

**Cause.** The refusal was a guard: a span had to be typed alike twice, so that a mistyped one would drop no sound readings. The first answer was to change the manual, which was no fix.

**Fix.** The flag is now enough, and the forwarder checks the span against the feed. It skips nothing if its next reading comes. Otherwise it skips up to where readings come again, which it finds by bisection, and never past the span.
A reading counts as lost if it has not come in 2 s, while the shard answers for what follows the span. A span that was also given to `consumers skip` is skipped whole, as before.

A first try refused any span whose last reading came. That refused the very span that `status` had named, since a node could still serve its end.

**Cost.** Such a start takes 4 s longer, or about 20 s if the span is too long. A span that covers two holes can drop the sound readings between them.

**Tests.** `TestSkipAloneGivesUpLostReadingsAndNoSoundOnes`. `TestATableAndATopicGoOnPastLostReadings` checks the two steps, and no longer the refusal.
