# The check of the PostgreSQL forwarder's fixes

A tester, which was a model, ran eefb2a3c beside release 0.6 and `psql` 15, on three nodes.

**Mended.** See [a closed home](../bugs/closed-home-stops-postgres-forwarder.md), [a second Common Name](../bugs/second-common-name-accepted.md), [a vacuum](../bugs/vacuum-taken-for-a-restore.md) and [a dump made with `--clean`](../bugs/clean-dump-hides-its-triggers.md).

**Open.**

- PgBouncer in transaction mode keeps the session of a `pg_restore` that has ended. A forwarder that starts then waits, and its log says which session to end. Release 0.6 does not wait.
- An empty `root.crl` holds readings up, though `psql` connects. So does `sslrootcert=system` beside the `root.crl` of another authority, which `psql` 15 cannot try.
- The Common Name `::ffff:127.0.0.1` passes for 127.0.0.1, which `psql` refuses. It is the same address.

**What held.** A role that may only read and write rows, PgBouncer, a dropped trigger, and a chain with an intermediate, with and without lists, all work as in 0.6. Certificates with another host's `subjectAltName`, or with the Common Name `*`, are refused.

**Standbys.** The tests of 5c29ad21, 4d59bf2e and d6a8283f each fail without their mend. The standbys' integration tests took at most 22 s each on a busy machine, and each of their waits allows 60 s.

**Not tried.** Replicas, going back to 0.6, systemd itself, the standbys' mends outside their tests, and `test/faults`.
