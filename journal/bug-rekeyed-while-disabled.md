# A disabled device that returns with new keys loses its frames under the old ones (open)

**Who found it.** A developer, which was a model, saw it on real processes while it fixed [removal-ends-suspension](bug-removal-ends-suspension.md). That scenario's 100 kept frames no longer came as garbage, but they did not come at all.

**How it shows.** A device is disabled, and is enabled again with two new keys. Its kept and late frames under the old keys give no readings. Had it stayed enabled, the old session would have had seven days of grace.

**The cause.** Disabling a device removes its meter, which erases its keys. The network server no longer has them either.

**Why it is open.** No fix was built. One would keep a disabled meter's keys, suspended, and give them their grace when it returns. But an operator may also disable a device to shut out keys that have leaked, and then those must not come back. The cluster cannot tell the two cases apart.

**The test.** `registry.TestTheOldKeysOfADeviceThatWasDisabledGetTheirGrace` is expected to fail.
