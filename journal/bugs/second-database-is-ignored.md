# `restore` reads only the last `--postgres`

**Who found it.** A tester, which was a model, showed it on real processes of db888d70.

**How it showed.** With two databases named, the first was never read, and its table, which had a forwarder of 0.5, got readings twice.

**The cause.** The flag was one string, and the parser keeps the last. So was `--topic`.

**The fix.** Each table is read in every database that has it. A database with none of them, or a table that is in none, fails the restore. A second `--topic` is refused.

**The cost.** A script that repeats `--topic` must leave out all but one.

**The test.** `TestARestoreReadsEveryDatabaseThatIsNamed`.
