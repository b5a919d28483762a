# A table that followed a renamed one had no index of meters

**Who found it.** A tester, which was a model, suspected it from reading the forwarders of 03077ee7.

**How it showed.** In a test, the table of readings was renamed, and the forwarder's new one lacked its index on `(dev_eui, time)`.

**The cause.** The old table's index kept its name, so `CREATE INDEX IF NOT EXISTS` did nothing.

**The fix.** If the table is new and that name is taken, the database chooses another.

**The test.** `forward.TestATableThatFollowsARenamedOneGetsItsIndex`.
