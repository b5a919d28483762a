# A restore's refusal did not say which database it meant

**Who found it.** A tester, which was a model, read the change that lets `restore` read several databases, and saw the message on real processes.

**How it showed.** `restore` said that `reweave_readings` ends before the backup begins, and to leave it out. Tables usually have that name in every database, so the operator could not tell which `--postgres` to drop.

**The cause.** A table's description had only its name.

**The fix.** For a restore it also has the URL's first host, its port and the database. It has no password.

**The cost.** None is known.

**The tests.** `TestARestoreRefusesATableThatEndsBeforeTheBackupBegins` and `TestARestoreReadsEveryDatabaseThatIsNamed`.
