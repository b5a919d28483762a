# One EUI in every row stalled a shard

**Who found it.** A tester, which was a model, found it while it tested the guards and limits on 94be405.

**How it showed.** An importer left `dev_eui` unset for 50,000 meters. Other meters' readings in that shard took up to 21 s.

**The cause.** The directory rewrites a meter's whole roll for each of its sessions, and one entry had 4,096 of them.

**The fix.** A call with over 1,024 sessions of one EUI is refused at once. My first limit, 64, refused the 800 that a test of a meter with many joins puts. A roll can still grow over many calls, each of which then costs up to 1,024 rewrites of it.

**The test.** `registry.TestACallThatWouldHoldOthersUpIsRefusedAndChangesNothing`.
