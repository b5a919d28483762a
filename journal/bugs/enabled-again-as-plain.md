# A device that was enabled again came back as plain

**Who found it.** A tester, which was a model, found it while it tested `sync` and meter lists, against mocks of the network servers, on 94be405.

**How it showed.** A `full` meter was disabled in ChirpStack for one round. It came back as `plain` on port 1, and delivered nothing.

**The cause.** `sync` removed the meter, and a put took a removed meter for a new one.

**The fix.** A put from `sync` takes the settings of the meter's last ended session. That row would go after three days, so at level 4 the removal of a disabled device keeps it until the meter is removed by hand or erased. Suspending the session instead would have kept its keys, and given its frames the untrue reason `key_in_doubt`. A file of `sync`'s own could be lost.

**The test.** `registry.TestADisabledMeterComesBackWithItsSettings`.
