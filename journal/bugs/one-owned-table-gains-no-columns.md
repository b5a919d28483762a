# A role that owned only one table added columns to neither

**Found** by a model that read the fixes of the forwarders after 94be405. No release had it.

**How it showed.** A forwarder whose role owned the table of readings, and not the cursor table, stored readings without the new columns.

**Cause.** [The cursor table's new column](clock-step-hides-rows.md) was added in the same transaction as the others.

**Fix.** Each table is changed in a transaction of its own, and the log gives a statement for each that was refused.

**Test.** `TestARoleThatOwnsOneTableAddsThatOnesColumns`.
