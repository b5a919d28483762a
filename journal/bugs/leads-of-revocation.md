# Three limits of revocation that the manual admits

**Found** by a model that read the manual. These were read against the code, and only the first was run.

| lead | outcome |
|---|---|
| A credential that was issued on a fast clock escapes a revocation of its name. | It is [fixed](revocation-of-nobody-succeeds.md) for any that has connected in the last 30 days. One that has not is known to nobody, since the authority keeps no record. To bar the name up to a later time would also bar its replacement. |
| A rekey does not shut out a meter's leaked keys. | It stays. A thief's frames under the old keys are byte for byte those of a meter that has not taken up its new ones, and ending that session by itself would lose that meter's readings. The operator has to say which it is, and `meters remove` does. Its own bug, [the lost settings](removed-meter-forgets-settings.md), is fixed. |
| After a restore, admitting a name or `--all` lets in a credential whose revocation was lost. | It stays. A revocation that is newer than the backup is on no disk that the restored cluster has. So every older credential is refused until the operator's word, and the steps of the recovery say to repeat the revocations first. `credential admit --serial` lets in just one. |
