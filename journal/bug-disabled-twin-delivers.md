# A disabled twin delivers once the other is removed (open)

**Found** by a model that tested the registry on 5a64378b, as real processes. It came with [that commit's fix](bug-disabled-twin-billed-to-other.md), whose bug was worse.

**How it shows.** One twin is disabled, and the operator removes the other. All 100 new frames of the disabled one were delivered under its own EUI, until the next round of `sync`.

**Cause.** A disabled twin's session is only marked as replaced, so it is live when the conflict ends.

**Why it is open.** A fix needs the session to store that it was disabled. None was tried, for want of time.

**Test.** `registry.TestADisabledTwinDeliversNothingOnceTheOtherIsRemoved` is an expected failure.
