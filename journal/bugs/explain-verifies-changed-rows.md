# `explain --postgres` verified a row with another meter, another session or an emptied payload

**Found** by a model, as tester. Three rows were changed in those three ways, and the command exited with 0 for each.

**Cause.** The check never derived the session's id, which is what ties an EUI to an address and a key. And it believed the column `no_app_s_key`, and then said that the payload matched.

**Fix.** It derives the id and compares it. A row that is marked as not decrypted fails if it names an AppSKey, as no such reading does. One that passes is said to hold its ciphertext, with no payload to compare.

**Limit.** The id is a hash with the NwkSKey, so whoever has that key can still forge a row, as docs/disputes.md says.

**Test.** `TestStoredEvidenceProvesItsReadingAndNoOther`, and the script of this name.
