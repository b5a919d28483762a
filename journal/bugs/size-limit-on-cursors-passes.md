# `forward kafka` accepted a cursor topic that was limited by size, and not compacted

**Found** by a model, as a tester.

**How it showed.** The forwarder stored readings though the cursor topic had `retention.bytes`, which deletes the anchors that mend a loss.

**Cause.** `hazardOf` looked only at `retention.ms`.

**Fix.** It looks at both limits.

**Cost.** Readings wait until the owner of such a topic changes it.

**Test.** `kafka.TestAnOwnersSettingsThatWouldLoseReadingsAreRefused`, and `TestFinds/size-limit-on-cursors-passes`.
