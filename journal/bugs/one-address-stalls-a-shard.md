# One address in every row stalled a shard

**Who found it.** A tester, which was a model, found it while it tested sessions and verdicts on 94be405.

**How it showed.** A list had one address for 50,000 meters. Other meters' verdicts took up to 17 s while it was imported.

**The cause.** A put walks all the sessions at an address for each that it stores there.

**The fix.** A call with over 1,024 sessions at one address is refused at once. The limit leaves room for a small fleet whose maker gave all its meters one address.
An address could still be crowded over many calls: the twentieth of 1,000 meters took 1 s in memory. So at level 4 its shard leaves out a new meter beyond 1,024 live ones, and the call says so. A meter that is there can always get new keys, and a twin is still stored, since the other would get its frames.

**The test.** `registry.TestACallThatWouldHoldOthersUpIsRefusedAndChangesNothing` and `TestAnAddressIsNotCrowdedOverManyCalls`.
