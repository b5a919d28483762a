package tail

import (
	"os"

	"golang.org/x/sys/unix"
)

// dropCached has a synced file read from its disk, from an offset on. Linux keeps the pages of a failed write as if they were stored.
var dropCached = func(f *os.File, from int64) error {
	const largestPage = 2 << 20 // it spares one that lies partly before the range
	return unix.Fadvise(int(f.Fd()), from&^(largestPage-1), 0, unix.FADV_DONTNEED)
}
