package pki

import (
	"crypto/sha256"
	"encoding/hex"
)

const backupKeyBlock = "REWEAVE BACKUP KEY FINGERPRINT"

// Fingerprint names a public key of scheduled backups, which is itself 2 kB long.
func Fingerprint(recipient string) string {
	sum := sha256.Sum256([]byte(recipient))
	return hex.EncodeToString(sum[:12])
}

// WithBackupKey returns the same authority, which may be sealed to this public key and to no other.
func (a *Authority) WithBackupKey(recipient string) *Authority {
	chosen := *a
	chosen.backupKey = sha256.Sum256([]byte(recipient))
	return &chosen
}

// Chose reports whether the authority may be sealed to a public key. The cluster's word is not enough for that,
// since whoever has stolen the authority can give the cluster a key, and would then get the one that replaces it.
func (a *Authority) Chose(recipient string) bool {
	return a.backupKey == sha256.Sum256([]byte(recipient))
}
