# A view hid an unlogged partition, and a crash lost readings

**Who found it.** A model, testing the forwarders' targets.

**How it showed.** With a view in the table's place, 1,000 readings were stored in an unlogged partition and confirmed. After a crash the table had none.

**The cause.** `traitsQuery` followed only `pg_inherits`, where a view has no entry.

**The fix.** `basesQuery` follows views to all that they read, and the check begins from those.

**The cost.** The catalog does not say which of a view's tables takes the rows, so an unlogged one that it only looks things up in also holds readings up. A table that only a trigger writes to is not seen.

**The test.** `TestAViewHidesNoUnloggedPartition` in `internal/forward`.
