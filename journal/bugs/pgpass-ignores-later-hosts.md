# The PostgreSQL forwarder gives every host the first one's password

**Found** by a tester, which was a model, from an earlier tester's lead. Release 0.6 has it too.

**How it showed.** The URL named two hosts, and the password file had another password for each. After a failover to the second, `psql` logged in with that URL and file. The forwarder stored nothing more. With one password for both it went on.

**Promise.** docs/forward.md, "PostgreSQL": `~/.pgpass` works as usual, and the forwarder uses the first host that answers and takes writes.

**Cause.** pgx looks the password up once, for the first host, and `Table.toPrimary` uses that for all. Three more logins that `psql` makes failed at a first start, each seen once:
a line that names the role's own database when the URL names none, a password in the file that ends in a blank, and a password that SASLprep changes, such as `m²ﬁ`.

**Script.** `experiments/finds/testdata/clients4/pgpass-ignores-later-hosts`.

**Fix.** `connect` in `internal/forward/postgres/passwords.go` has pgx look each host up alone, and tries the hosts in their order, in runs that share a password. A host with no line still gets the first one's, since setups of 0.6 may rely on that. The lookup names the role's database if the URL has none.

**What remains.** The trailing blank and SASLprep have [their own fix](odd-passwords-are-refused.md).

**Tests.** `TestEachHostGetsItsOwnLineOfThePasswordFile`, and the script.
