# PostgreSQL: an owner's settings, slow databases, and jobs that load new rows

## An owner's settings

A tester, which was a model, found that row-level security stopped the forwarder, and that `ALTER ROLE ... SET role` hid a frozen one. We then went through what else an owner can set.

| setting | before | now |
|---|---|---|
| Row-level security, or a view | `COPY` was refused, and nothing was stored. | The forwarder uses `INSERT`, 256 rows at a time. |
| `SET role` | The other forwarder could not see the frozen session. | It looks as the role that logged in. |
| `statement_timeout` under 3 s | It ended the wait for the lock first, so the forwarder never looked for a frozen session. | Either timeout counts as a held lock. |
| `track_activities = off` | The frozen session showed no state. | The forwarder goes by how long it has waited itself. |
| A timeout that 256 rows cannot meet | Nothing was ever stored. | Transactions shrink to one reading. |
| A `BEFORE` trigger that drops rows | The readings were confirmed and lost. | The transaction is rolled back. |
| A trigger or policy that stops the cursors' update | The rows were committed without their cursors. | The transaction is rolled back. |
| An unlogged table or partition | A crash would empty it, behind cursors that stayed. | Nothing is stored in it. |
| An owner, tablespace or storage mode | New partitions had none of them. | They get all three. |

A short count from `COPY` is not proof of a loss, since a trigger that routes rows to child tables also reports none. So the forwarder then looks for the rows.
A trigger that drops rows may be meant. It looks just like a faulty one, and the owner can delete rows after the insert instead, so the forwarder waits.
The checks add one query of the catalog to each transaction.

## Slow stores

Each transaction and each connection had 30 s, so a store that needed longer got nothing for good. Without any limit, a store that has vanished would hold the forwarder until TCP gives up.
The limit now doubles each time that a connection or a small transaction runs out of it, up to 4 minutes, and a quick transaction resets it. Kafka's own timeouts follow it.

Only the store's own timeout shrinks a transaction below 256 readings. If every failure did, a missing partition would leave the forwarder storing one reading at a time for a minute.

## Jobs

A job that went by `inserted_at` could miss the rows of a new partition, and loaded rows twice after a failover. No change to the forwarder can mend either, as their bug files show. The manual now has jobs go by offsets.

The job reads the cursors first, and the rows below them in a second query. Every such row, and so its partition, was committed before that query is planned. Its place never moves back, so rows that are stored again lie behind it.
The first plan used two transactions, and had the second lower its bounds in case a failover fell between them. One transaction needs no such step, since a failover ends it. The tests run the very text of the manual.

The wait for earlier queries in `postgres/queries.go` stays for jobs that follow the earlier manual. It can go in the next release.
