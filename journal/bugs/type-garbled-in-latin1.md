# A meter's type was garbled in a database that is not UTF-8

**Found** by a tester, which was a model, while it tested the forwarders on 94be405. Its script was lost, so the bug was shown again from its name.

**How it showed.** In a LATIN1 database, each `ä` of a type became two other letters.

**Cause.** The driver sends UTF-8 but names no encoding, and PostgreSQL then assumes the database's own.

**Fix.** The forwarder sets `client_encoding`. That alone would let one type with a letter that the database lacks stop all storage, so such a type is stored with escapes, and logged. Rows that were stored garbled stay so.

**Test.** `TestTypesKeepTheirLettersInADatabaseThatIsNotUTF8`.
