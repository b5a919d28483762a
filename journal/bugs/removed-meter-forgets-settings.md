# A meter that is removed and added again loses its settings

**Found by** a model, as tester of the operator's commands.

**How it showed.** To shut out leaked keys, the manual has the operator remove a meter and give it new ones. A `full` meter on port 2 came back as `plain` on port 1, with no type and no interval. None of its 16 readings came, and `status` was healthy.

**Cause.** The registry took settings from an ended session only for a put with `in_use`, which `sync` sets and the commands do not.

**Fix.** Every put that leaves out any setting looks the meter up first, and a removed meter goes on with the settings of its newest session. A later session in the same call follows the one before it. Refusing such a put was the other way, but that would stop a nightly import.

**Cost.** A put of keys alone takes one more command in each home shard, and one more in the sessions' shards if the meters are known. An import with `--profile`, and `sync`, paid that already. It was not timed.

**Test.** `TestARemovedMeterComesBackWithItsSettings` in `internal/core/registry`.
