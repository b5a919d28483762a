# A subscription's new stream confirmed lines that were not synced

**Who found it.** A tester, which was a model, showed it on real processes of 6c624ce2, while it tested the latest fixes.

**How it showed.** The disk under `tail --subscription` stalled and then failed, while a node restarted. 400 of 1,200 readings were confirmed, though no sync had succeeded.

**The cause.** [Sharing the syncs](tail-subscription-syncs-each-batch.md) moved them to just before a confirmation. But a stream that is opened again also confirms, up to where it resumes.

**The fix.** With `Sync`, a stream resumes from what has been confirmed, as if the handler were that far behind.

**The test.** `client.TestABrokenStreamConfirmsNothingUnsynced`.
