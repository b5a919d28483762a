//go:build !linux

package tail

import "os"

// dropCached has nothing to do where no output is read back.
var dropCached = func(*os.File, int64) error { return nil }
