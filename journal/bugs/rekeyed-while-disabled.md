# A disabled device that returns with new keys loses its frames under the old ones

**Who found it.** A developer, which was a model, saw it on real processes while it fixed [removal-ends-suspension](removal-ends-suspension.md). That scenario's 100 kept frames no longer came as garbage, but they did not come at all.

**How it shows.** A device is disabled, and is enabled again with two new keys. Its kept and late frames under the old keys give no readings. Had it stayed enabled, the old session would have had seven days of grace.

**The cause.** Disabling a device removes its meter, which erases its keys. The network server no longer has them either.

A device that had rejoined, and was then disabled and enabled, lost its old session's backlog for the same reason.

**The fix.** From level 4 on, disabling moves the keys to a table of their own, where they verify nothing. When the meter is put again, its other sessions come back as replaced ones, with any doubt about their AppSKey. Removing or erasing the meter drops those keys, and so does giving them to another meter.
Keeping the sessions live but suspended would have changed every count and list of meters, and held up a twin.

**The cost.** A disabled session takes 42 bytes more. Disabling no longer shuts out leaked keys for good. That takes a removal, as it does for any other meter.

It also let [an AppSKey change unseen](app-key-changed-while-disabled.md), and leaves [the keys stored](disabled-keys-stay.md).

**The test.** `registry.TestTheOldKeysOfADeviceThatWasDisabledGetTheirGrace` and `TestWhatBecomesOfADisabledDevicesKeys`, and the shard's `wake_test.go`.
