# Four ways in which the PostgreSQL forwarder judged a certificate otherwise than `psql`

**Found** by a model, as a tester of the fixes to revocation.

| what happened | fix |
|---|---|
| Of several intermediate authorities in `root.crt`, only the lowest was looked up in the lists, since Go ends a chain at the first that it trusts. | The chain is followed up to its root. |
| A Common Name of `::ffff:127.0.0.1` passed for 127.0.0.1. | An address is compared as text. |
| An empty `~/.postgresql/root.crl` stopped connections. | It counts as no list. A list that is named in the settings must still hold one. |
| So did `sslrootcert=system` beside another authority's list. | No list is then demanded, though one that revokes the certificate is still heeded. |

**Cost.** Each authority in `root.crt` above the database's now needs a current list, if any list is in use.

**Test.** `forward.TestADatabasesCertificateIsJudgedAsLibpqDoes` and `TestASystemsAuthorityNeedsNoListOfRevokedCertificates`.
