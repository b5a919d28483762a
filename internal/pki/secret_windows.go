package pki

import "os"

// saveSecret leaves the file with its directory's access rights, since Windows
// has no modes, nor an atomic replacement.
func saveSecret(path string, text []byte) error { return os.WriteFile(path, text, 0o600) }
