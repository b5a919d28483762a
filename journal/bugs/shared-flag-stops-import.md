# One meter whose formats share a flag stopped a whole import

**Found** by a model, as a tester of the fix for [formats-own-flag-follows-the-usual](formats-own-flag-follows-the-usual.md), which caused it. No release has it.

**How it showed.** A list of 3,000 changed `confirmed`, and one of its meters had another format with that flag. The import stopped, even with `--skip-bad-rows`, although its dry run had passed.

**The cause.** `fillOmitted` refused the whole call for that meter, and `client.LoadMeters` then ended its other calls.

**The fix.** The registry leaves out that meter's sessions and stores the rest, as it does for twins. The call still fails with `INVALID_ARGUMENT`, and its details list the meters in `shared_flag_dev_euis`. `LoadMeters` goes on, and the import names them and exits with 2.
That refusal ranks above one of twins, since a client of 0.6 would otherwise not notice it.

**The cost.** The response has one more field. No shard's rule or stored format has changed.

**Not changed.** A dry run does not look for such meters, and `meters set` still refuses the whole call.

**The test.** `commands.TestAnImportGoesOnPastAMeterWhoseFormatsShareAFlag`.
