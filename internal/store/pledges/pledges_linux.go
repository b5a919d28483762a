package pledges

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// openInMemory opens and locks a file that only this user can have written, and that no reboot spares.
func openInMemory(path string) (file *os.File, boot []byte, err error) {
	boot, err = os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, nil, err
	}
	file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, nil, err
	}
	var (
		system unix.Statfs_t
		stat   unix.Stat_t
	)
	fd := int(file.Fd())
	err = errors.Join(unix.Fstatfs(fd, &system), unix.Fstat(fd, &stat), unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB))
	switch {
	case err != nil:
	case system.Type != unix.TMPFS_MAGIC:
		err = errors.New("it is not on a tmpfs")
	case int(stat.Uid) != os.Geteuid() || stat.Mode != unix.S_IFREG|0o600 || stat.Nlink != 1:
		err = errors.New("it is not this user's alone")
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return file, boot, nil
}
