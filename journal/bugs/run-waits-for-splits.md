# A simulated run never ended

**Who found it.** A tester, which was a model, saw it once with `sim run` of 94be405.

**How it showed.** `sim run --shards 6 --split-at 10s --kill-at 10300ms` said nothing for nine minutes.

**The cause.** A split waits for all three replicas, the run never starts its killed node again, and it waited for the splits without limit.

**The fix.** Beside a kill, the run waits for splits until 10 s after its last event. It then says that they wait for the killed node, and audits as usual.

**The test.** `play.TestARunEndsThoughItsSplitsWaitForTheKilledNode`. Two other tests of that package gave their shares 5 s to get ready, and failed on a busy machine. They now choose the start once both are ready.
