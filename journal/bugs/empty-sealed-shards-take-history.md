# History was deleted well within `--history-bytes`

**Who found it.** A tester, which was a model, found it on real processes of 001dc447, while it tested the core.

**How it showed.** With 160 MB of history under a limit of 300 MB, a split deleted 49,408 confirmed readings that were a minute old.

**The cause.** The room was cut into equal parts, whatever each held: half for readings and half for verdicts, then one part for each live shard. The rest went equally to all sealed shards, though most of those are empty for good.

**The fix.** At each of those steps, what a small feed leaves goes to the larger ones. So nothing goes until the total passes the limit.

**The test.** `space.TestHistoryIsCutOnlyAsFarAsItsLimit`, which fails with equal parts.
