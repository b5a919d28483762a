# A backlog was taken for a restart

**Who found it.** It was known from the simulation (U1). A tester, which was a model, showed it on real processes of 94be405, while it tested the known bugs.

**How it showed.** A meter was imported at counter 600, and a backlog brought its frames 10 to 599. All got `counter_reset`, and the operator was told to make the meter join again.

**The cause.** One counter under 16, over 512 behind, was taken for proof. A review also found that counters 0 and 1 were compared by their MICs, which a retransmission's header changes.

**The fix.** Deleting the guess was tried first. But nearly every meter of a real fleet is imported with a high counter, and no restart of theirs would have been named. At level 4 the guess needs evidence: the frame was heard on a later day than the session's last reading, or on the same day and further behind than a meter can send in one. A backlog is neither.
A station that gives an old frame the present time can still cause it. Counters 0 and 1 are now compared by their payloads.

**The test.** `counters.TestNeitherABacklogNorARetransmissionShowsAReset`. `TestARepeatOfAReadingIsNoResetThoughOneWasGuessed` needs a further counter to provoke the guess.

**Open, as `U1-restart-or-backlog`.** Only a report's time tells a restart from a backlog, so each can be taken for the other. `shard.TestARestartBelowAnImportedCounterIsNoticedOnTheSameDay` and `shard.TestABacklogThatItsStationDatesNowIsNoRestart` are the expected failures.

No rule can give both the right verdict. Take a meter that was imported at 600 and has been heard at 600, and an intact frame with counter 10 that is dated now. Either the meter has restarted, or it sent that frame before the import, and a station has held it and misdated it.
A frame has no time of its own, and depends only on the keys, counter, header and payload. The cluster never saw an earlier counter 10 to compare it with. So both histories give the same state and the same report, and the verdict is due before a further frame could tell them apart. Neither verdict delivers or loses a reading, since the counter is closed.

**Ended at level 5.** The guess is gone, and `counter_too_old` allows both a backlog and a restart. See [the decision](../proved-verdicts.md).
