# After an accepted loss, no import brought back a meter that had been enabled again

**Found** by a model, as a tester who checked recorded histories.

**How it showed.** A loss undid the enabling of some meters in only some of their shards. 50 of 300 then delivered nothing, and every import called their true sessions superseded.

**Cause.** The true session was disabled again, and an earlier one was live. `formers.stale` took the true one for a removed session whose keys may have leaked.

**Fix.** A disabled session is never stale. A meter's return wakes all of those, so one that is still disabled beside a live one shows that a loss has undone the return.

**Also tried.** To admit it only where no other session is current left three mixes shut out, in which the earlier session's shard had lost the join too.

**Cost.** None.

**Left.** If both the home and the earlier session's shard lose a join, the true session delivers but is shown as superseded. A census cannot tell which came first.

**Test.** `core/registry`: `TestAPutBringsBackADeviceWhateverALossHasUndone`, which tries 125 mixes of lost calls.
