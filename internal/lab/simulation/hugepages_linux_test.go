package simulation

import "golang.org/x/sys/unix"

// Each start of a node asks for huge pages that a run hardly uses, and clearing them took a twentieth of the time.
func init() { _ = unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0) }
