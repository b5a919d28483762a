# `consumers skip` gives up readings that are not lost

**Found by** a model, as tester, following another's lead.

**How it showed.** In a healthy cluster the command exited with 0, and the consumer never got 50 of 300 readings. A slip in the span does that, and so does a node that returns and mends the damage.

**Cause.** The command believed its span. Only the forwarders' `--skip` asked which readings really fail to come.

**Fix.** The command uses the forwarders' check, `Source.UnreadablePart`, passes only that part, and prints it. It fails if the first reading comes.
The span that `status` names can be wider than the loss too: in the test, 1,930 of its 6,176 readings could still be read, and the consumer now gets those.

**Cost.** Each reading that is tried and fails takes 2 s, so the command takes 4 s for an exact span, and up to about half a minute for one that is too long.

**Limit.** A binary search alone [joined two losses](skip-joins-two-losses.md).

**Test.** `TestSkipPassesOnlyLostReadings` in `test/commands`.
