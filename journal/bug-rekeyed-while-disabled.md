# A disabled device that returns with new keys loses its frames under the old ones

**Who found it.** A developer, which was a model, saw it on real processes while it fixed [removal-ends-suspension](bug-removal-ends-suspension.md). That scenario's 100 kept frames no longer came as garbage, but they did not come at all.

**How it shows.** A device is disabled, and is enabled again with two new keys. Its kept and late frames under the old keys give no readings. Had it stayed enabled, the old session would have had seven days of grace.

**The cause.** Disabling a device removes its meter, which erases its keys. The network server no longer has them either.

A device that had rejoined, and was then disabled and enabled, lost its old session's backlog for the same reason.

**The fix.** From level 4 on, disabling moves the keys to a table of their own, where they verify nothing. When the meter is put again, its other sessions come back as replaced ones, with any doubt about their AppSKey. Removing or erasing the meter drops those keys, and so does giving them to another meter.
Keeping the sessions live but suspended would have changed every count and list of meters, and held up a twin.

**The cost.** A disabled session takes 42 bytes more. Disabling no longer shuts out leaked keys for good. That takes a removal, as it does for any other meter.

An AppSKey that a meter takes up and leaves again while it is disabled is never seen, so its frames of that time wake under the old key. No frame shows which key it has, as in [U5](bug-U5-wrong-app-key.md), and `meters correct` mends them. This was reasoned, and not run.

**The test.** `registry.TestTheOldKeysOfADeviceThatWasDisabledGetTheirGrace` and `TestWhatBecomesOfADisabledDevicesKeys`, and the shard's `wake_test.go`.
