# One EUI in every row stalled a shard

**Who found it.** A tester, which was a model, found it while it tested the guards and limits on 94be405.

**How it showed.** An importer left `dev_eui` unset for 50,000 meters. Other meters' readings in that shard took up to 21 s.

**The cause.** The directory rewrites a meter's whole roll for each of its sessions, and one entry had 4,096 of them.

**The fix.** A call with over 1,024 sessions of one EUI is refused at once. My first limit, 64, refused the 800 that a test of a meter with many joins puts.
A roll could still grow over many calls: the twentieth of 1,000 sessions took 5.7 s in memory. So the sessions that are listed count too, for a call with over 16 of one meter.
A smaller call is never refused, since a meter that joins again and again would lose readings. It costs at most 16 rewrites.

**The test.** `registry.TestACallThatWouldHoldOthersUpIsRefusedAndChangesNothing` and `TestAnEUIIsNotCrowdedOverManyCalls`.
