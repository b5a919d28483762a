# A restore withheld what a device had sent before it was disabled

**Who found it.** A model, as a tester of the fix of `restore-delivers-disabled-time`, whose cost it was. Release 0.6 delivers these readings.

**How it showed.** Twelve meters sent into a gateway's spool during the outage. Six were then disabled, and `sync` made its round before the cluster was open. Their 30 readings never came, though each was heard while its device was enabled.

**The cause.** Such a device counted as disabled since the backup, because no network server was thought to give the time of a disabling.

**The fix.** ChirpStack does give a bound, and only it has disabled devices. A device's `updated_at` is set by `device::update`, which is how its API disables one, and not by the `partial_update` of an uplink or a join (`chirpstack/src/storage/device.rs` at fbdd5bf7).
`sync` passes that time on, and the meter counts as disabled since then. The shard keeps it between the backup and the present.

**What else was considered.** The last reading in any store dates the loss, so the outage's frames could be delivered. But that also delivers those of a device that was disabled before the loss. Letting `meters remove --at` move the lapse needs a time for each device, which the admin log lacks for the outage.

**The cost.** The time is that of the last edit. If a device is disabled after the backup, and edited again before the round, its frames from in between are delivered, as in release 0.6. A server whose clock is slow withholds as much as it is behind.

**The test.** `TestARestoreDeliversWhatADeviceSentBeforeItsServerDisabledIt`, `TestAServersFastClockLetsNoDisabledDeviceGoOnAfterARestore`, and the script of this name. The scripts' stand-in for ChirpStack lacked `updated_at`, and now gives it.
