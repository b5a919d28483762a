# A backlog grew without end under a statement timeout

**Found** by a tester, which was a model, while it tested the clients and forwarders on 001dc447.

**How it showed.** With `statement_timeout=2s`, a database that could take 4,000 rows a second stored about 20.

**Cause.** [The size of transactions](slow-database-never-catches-up.md) went by their time alone, so one that failed quickly doubled it.

**Fix.** A failure never raises the limit. That of a large transaction halves it, and it stays down for a minute. A large batch is divided, so a transaction can always be small.

**Cost.** Under such a timeout, one transaction a minute fails while there is a backlog.

**Tests.** `TestABacklogClearsUnderAStatementTimeout` and `TestTheLastPieceOfABatchNamesTheChildren`.
