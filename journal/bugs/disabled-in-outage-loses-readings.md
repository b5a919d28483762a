# A restore withholds what a device sent before it was disabled

**Who found it.** A model, as a tester of the fix of `restore-delivers-disabled-time`, whose cost it is. Release 0.6 delivers these readings.

**How it shows.** Twelve meters sent into a gateway's spool during the outage. Six were then disabled, and `sync` made its round before the cluster was open. Their 30 readings never came, though each was heard while its device was enabled. `status` only counts them as `unknown_meter`, and advises an import.

**The cause.** Such a device counts as disabled since the backup. Only a table or topic can show that it was not, and none has the outage's readings.

**It is open.** No network server gives the time of a disabling. `meters remove --at` delivers the readings if it comes before the round, and after it says `Removed 0 of 1 meters`. Letting it move the lapse of a disabled session is the next to try. Enabling the device within 72 hours delivers them, with all that it has sent since.

**The test.** The script of this name, which is expected to fail.
