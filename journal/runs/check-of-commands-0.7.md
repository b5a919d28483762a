# A check of the fixes to logins, exit codes, the steps after a restore, and the forwarder's stop

A model that wrote none of these fixes checked them on real processes. The tests of the first five failed with their fixes taken out, and the five scripts of the first six pass.

| fix | what was run | outcome |
|---|---|---|
| 52e842df, a root certificate | Six URLs, with 0.6 and with this release | `verify-full` and `verify-ca` with only the system's authorities worked in 0.6, and now wait, with the remedy in the log. The changelog has that step, and `sslrootcert=system` works in both releases. A waiting forwarder went on once `root.crt` was there. |
| c6eb3efc, a password for each host | Its test and script | It held. |
| 65be3c09, an expired credential | Two forwarders each with a revoked credential, an expired one, and one that was both | The revoked ones exited with 1. The others waited, with a warning every 10 s. A start with an expired, revoked or foreign credential failed at once. |
| 977f8e43, `tail` | SIGTERM and SIGHUP, with six sets of flags | An interrupted run with an end exits with 1, and one that follows with 0. |
| c6b49669, `consumers remove` | Removals beside a paused node, and without a majority | Each said what had happened, and the failed one could be repeated. A repeat after a success exits with 1. |
| e48fd5dc, the steps after a restore | Every order of up to three changes | **50 of 167 readings did not come.** [The steps are corrected](../bugs/repeated-set-shuts-out-readings.md). |
| 49b99a12, the count of queued readings | Its script | It held. |
| 1c506384, a stop with a queue | Its script, with the gateway at 90 of its 100 frames a second, and a kill after 90 s as from systemd | Other readings waited 0.7 s in place of 31 s. **But the stop outlasted the 90 s, and 1,775 readings were unsent.** It took 27 s before, and sent all. That has since been [bounded](../bugs/stop-for-a-queue-stalls-all-forwarding.md). |
| ed863bd5, joined spans | Its script | Forwarding went on. By reading, it drops no doubt. For a forwarder beyond 4,000 spans it brings back [delivered readings in the list](../bugs/confirmed-readings-listed-in-doubt.md), as in 0.6, and the manual says so. |

## Tests and the manual

- `TestASecondRunWaitsForTheCursorsFile` and the script `recovery-forgets-meters-set` are stricter than before. The test of a paused pipe would have passed over a second error beside the interruption, and now demands that one alone.
- `buf generate` changed nothing.
- The [corrections of the manual](contradictions-in-the-manual-0.7.md) leave promises.md alone. Several add an exception to a sentence that had none (KD1, KD6, KD8, KD13, KD14, D208, core 14 and 15). Another place in the manual of 0.6 already had each.

## Not run

- The new steps with a scheduled backup, with `sync`, or after an accepted loss.
- A removal that had reached only some shards. By reading, the repeat finishes it. If the only shard with the name has no leader at the first question, the command removes the name and still says that nothing was removed.
