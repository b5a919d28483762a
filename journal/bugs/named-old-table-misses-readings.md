# A named table with a forwarder of 0.5 loses what another table has

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** The table was 505 to 511 readings behind another at the loss, and never got them.

**The cause.** Such a table records no name, so the nodes leave out of its forwarder's stream every reading that any store has.

**The fix.** `restore` refuses a nameless store that is behind another. Left out, and with this release's forwarder, it gets each reading once. A flag for its name would serve only old programs.

**The cost.** That forwarder must be upgraded during the restore.

**The test.** `TestARestoreRefusesANamelessTableThatIsBehindAnother`.
