# A disabled device's last readings are not delivered if their gateway has rebooted while it held them

**Found** by a model, as a tester of release 0.6. It is open, and no fix has been tried yet.

**What it takes.** One ordinary fault. A gateway is cut off and rebooted, and a device is disabled meanwhile.

**How it showed.** None of the 50 readings from before the disabling comes. `status` only counts their reports as `unknown_meter`.

**Cause, mostly from reading.** A report from before a reboot has an uncertain time, and a cold session takes that as after its lapse. This was not traced further.

**What would be right.** The promise names this limit and `status` names the meter, or an agent passes on the cluster's last time before the report.

**Test.** `experiments/finds`: `TestFinds/reboot-strands-a-cold-backlog`, which is expected to fail.
