# `meters correct` made garbage of right readings

**Who found it.** A model, testing the clients and connectors as real processes. The bug shows on 03077ee7.

**How it showed.** One meter really got a new AppSKey, and another's was mended. Of 11 corrections, 5 replaced the first meter's right readings with garbage.

**The cause.** Any payload that the present key decrypts differently was taken to have been wrong.

**The fix.** A wrong key gives random bytes. So the command spares a payload that has more order than chance gives once in 16 million times, and more than its correction, and says so. `Admin.CorrectReadings` still returns every difference.

**The cost.** A due correction is left out at most that often.

**What remains.** `correct-spoils-right-readings`, for payloads that are short or look random. Take a meter that encrypts its readings a second time, and a put of a new key. Whether the old key was right or wrong, the cluster has the same call, and a ciphertext that gives random bytes under both keys. Only the operator knows which it was.

**The tests.** `tail.TestNoRightReadingIsCorrected`, whose last case is the expected failure, and `garble.TestRandomBytesSeldomShowOrder`.

**Fixed** by asking the operator. The command corrects only the readings whose fingerprints `--wrong-key` names, and without the flag lists the earlier keys. `all` serves a list whose whole column was wrong. The guess from a payload's order is deleted, with its test.
`TestNoRightReadingIsCorrected` demanded a choice from the payloads alone, which nobody can make. It now demands that no reading of a key that was not named is corrected.
The script that shows `replaced-session-cannot-be-mended` now gives the wrong key's fingerprint, and still demands all five corrections.
