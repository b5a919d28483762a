# A disabled twin delivers once the other is removed

**Found** by a model that tested the registry on 5a64378b, as real processes. It came with [that commit's fix](disabled-twin-billed-to-other.md), whose bug was worse.

**How it shows.** One twin is disabled, and the operator removes the other. All 100 new frames of the disabled one were delivered under its own EUI, until the next round of `sync`.

**Cause.** A disabled twin's session is only marked as replaced, so it is live when the conflict ends.

**Fix.** It is also entered in the table of disabled devices' keys. The command that ends its conflict ends it too, so it waits like any disabled session. A put or a waking takes it out of that table.

**Cost.** A disabled twin takes 42 bytes more.

**Test.** `registry.TestADisabledTwinDeliversNothingOnceTheOtherIsRemoved`, and the model in `TestDeliveriesFollowWhatBecomesOfDevices`.
