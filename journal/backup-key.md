# Who chooses the backups' key

No call gives an admin a meter's keys, and a backup by hand needs the authority. But `ChangeTopology` let any admin set the public key of the scheduled backups.
With `backup.pem` too, an admin could then export every shard under its own key. It was worse than that: the next `credential rotate`, or `backups setup` with no key,
sealed the authority itself to that key, and put it in the topology, which an admin reads. An admin could also spoil the sealed authority, or note a backup that never was.

| option | why not |
|---|---|
| The authority signs the plan, and the nodes check that | An old plan, whose key has since been stolen, could be sent again. That needs a counter that outlasts `backups stop`, restores and accepted losses, and rules for which root may sign in a rotation. |
| The scheduler checks the key against the label | It already did. But the nodes do the encrypting, and a caller need not be the scheduler. |
| The call needs a node's credential, which `setup` issues for itself in memory | Chosen. A backup by hand proves the authority in the same way, so TLS already gives freshness, and the rules of rotations and restores. |

That leaves whoever has stolen the authority, or a node's credential. They can still set a key, and the rotation that should shut them out would have sealed the new authority to it.
So the authority's file has the hash of the key that its holder chose, and is sealed to no other. A file beside it would not have come back with a restore. The price is that `setup` writes to `authority.pem`.

`TestOnlyTheAuthorityGivesTheBackupsAKey` and `TestTheAuthorityIsSealedOnlyToTheKeyThatItChose` failed before this.
