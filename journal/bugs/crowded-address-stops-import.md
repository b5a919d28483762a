# One meter at a full address stopped the rest of an import

**Who found it.** A tester, which was a model, found it while it looked for regressions of recent fixes. 0a90b978 made it.

**How it showed.** One row of 200,001 was at an address that had 1,024 meters. Every run of `meters import` stopped part way, with 119,999 of the others stored, and printed totals that were too low.

**The cause.** `client.LoadMeters` went on only after a refusal of twins. The refusal at a full address carried no response, so it ended the other calls and lost its own call's counts.

**The fix.** That refusal now has the response in its details, as that of twins has. `LoadMeters` counts it, goes on, and returns the error at the end. It ranks above a refusal of twins, since `sync` needs its code to look for the refused devices.
`client.StoredTheRest` tells it from a full shard's error, which has the same code and still stops the load. Nothing stored has changed.

**The tests.** `client.TestALoadGoesOnPastAFullAddress` and `commands.TestAnImportGoesOnPastAFullAddress`.
