# A restore withheld the readings that the lost cluster had decrypted with a wrong AppSKey

**Who found it.** A model, as a tester of the fix of `resent-under-new-app-key`, which caused it. Release 0.6 delivers these readings under the right key.

**How it showed.** After the backup, a list gave six meters wrong AppSKeys, and the right list followed. A table that had lagged never got the 12 readings from in between. They waited as `key_in_doubt`, and their counters closed after two days.

**The cause.** A reading came again only under the key that it had in the store, and nobody imports a key that was wrong.

**The fix.** The cluster cannot tell this from a key that was changed twice, for which 0.6 delivers garbage. So a reading whose key it lacks now comes as ciphertext, with `no_app_s_key` set, as for a meter with no AppSKey. Nothing is lost and nothing is garbled.
`meters correct --wrong-key unknown` decrypts it. The operator must run that command anyway, for the garbage in the store that was current.

**What else was considered.** A list of wrong fingerprints for `restore` would need one for each meter. Taking a key that came and went for a mistake is a guess, and covers no key that was mistyped as it changed.
The store's own payload would give every consumer the same, but a shard would have to keep and erase up to 65,536 payloads.

**The cost.** A key that was right in between must be imported before the cluster is open, as the manual already said. A later import no longer helps by itself, and takes `meters correct` too.

**The test.** `TestAReadingThatAStoreHasUnderAMistypedAppSKeyComesAgainAsCiphertext`, and the script of this name, which now also checks each payload. `TestAFrameThatIsSentAgainHasTheAppSKeyOfItsTime` expected the wait, and now covers both orders.
