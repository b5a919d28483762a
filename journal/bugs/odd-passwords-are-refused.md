# The PostgreSQL forwarder could not log in with some passwords that `psql` takes

**Found** by a tester, which was a model, beside [another bug](pgpass-ignores-later-hosts.md), and confirmed by a model as a fixer.

**How it showed.** PostgreSQL 15 refused the forwarder with `m²ﬁ`, with a password that had a soft hyphen or a space of no width, and with one that ended in a blank in the password file. `psql` logged in with each.

**Cause.** For SCRAM, libpq and the server prepare a password by RFC 4013, and pgx by RFC 8265, which changes less. pgx also trims each line of the password file.

**Fix.** `spellings.go` lists the password as pgx has it, and then as libpq may send it. The forwarder tries the next only if the server has refused the last, and begins later logins with the one that was accepted. An ASCII password with no blank after it has one spelling.

**Also considered.** To send only libpq's spelling would break two setups that work: MD5, which prepares nothing, and a file with a stray blank.

**Cost.** With such a password, the server logs up to three refusals at a process's first login, and a wrong one is tried in each spelling.

**A fault of that fix,** found by a model that checked it. PgBouncer gives one code for all refusals. So when it refused the right spelling because the database was missing, the next was tried, and the only error shown was a failed authentication. The error now has each different failure.

**What remains,** by reading. The blank is still dropped if only a service file names the password file. pgx also still normalizes a password that SASLprep forbids and RFC 8265 allows, such as one that mixes Hebrew with a Latin letter and a combining accent.

**Tests.** `TestTheForwarderLogsInWhereverLibpqOrRelease06Does`, `TestAPoolerIsSentARefusedSpellingOnlyOnce`, `TestAnotherSpellingsRefusalDoesNotHideWhyALoginFailed`, `FuzzAPasswordIsTriedAsItsFileHasIt` and `TestOnlyAnOddPasswordHasOtherSpellings`.
