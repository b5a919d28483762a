# A disabled device's last readings are lost if their gateway reboots

**Found** by a model, as a tester of release 0.6. It is open, but the frames no longer expire.

**How it shows.** A gateway was cut off and rebooted, and devices were disabled meanwhile. None of their 50 earlier readings came.

**Cause.** A report from before a reboot has a guessed time, and a lapse takes every guess for a later time.

**What was tried.** A lapse went by the guess. That [delivered frames from after the disabling](slow-gateway-outlives-a-disabling.md), and was undone. It also left the frames kept if the gateway's clock was unset.

**What else was considered.** An agent that has had no link knows no time but its own, and the reboot bounds nothing if it follows the disabling.
A fix needs evidence, such as the cluster's time in each of the spool's segments whose boot has had a link. That would be a third kind of time, since an erasure trusts a sure one to owe nothing to any time of day, and a report has no bit left for it. It would not help this script's gateway, which never had a link.

**What was done.** A leader renews the frames with guessed times at a disabled device's address, whether they match or not. So enabling the device delivers them however late, as when a last bill is found to lack them. A removal or an erasure ends that, and so does a sixteenth of the room.
While any such frame waits, a shard looks at all its disabled devices' addresses every six hours. Nothing tells the operator of them.

**Tests.** The expected failure in `TestAGuessDeliversNothingOfADisabledDevice` in `internal/core/shard`, and the script. `TestADisabledDevicesGuessesWaitUntilItIsEnabledOrRemoved` has the wait.
