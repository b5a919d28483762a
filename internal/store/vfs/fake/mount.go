package fake

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"syscall"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
)

// mount is one process's vfs.FS.
type mount struct {
	disk    *Disk
	tree    *tree
	process loop.Process
}

func (m *mount) attached() bool {
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	return m.tree == m.disk.tree
}

// attempt runs step under the disk's lock once the delay is over, and tells it of any fault.
func (m *mount) attempt(op Op, path string, bytes int, step func(fault error) error) error {
	d := m.disk
	if m.attached() && d.Delay != nil {
		if delay := d.Delay(op, bytes); delay > 0 {
			loop.Sleep(context.Background(), m.process, delay)
		}
	}
	var fault error
	if m.attached() && d.Fault != nil {
		fault = d.Fault(op, path)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := step(fault); err != nil {
		return &os.PathError{Op: string(op), Path: path, Err: err}
	}
	return nil
}

// do is attempt for a step that a fault prevents.
func (m *mount) do(op Op, path string, bytes int, step func() error) error {
	return m.attempt(op, path, bytes, func(fault error) error {
		if fault != nil {
			return fault
		}
		return step()
	})
}

func (m *mount) look(path string, step func(*inode) error) error {
	return m.do(Look, path, 0, func() error {
		n, err := m.tree.find(path)
		if err != nil {
			return err
		}
		return step(n)
	})
}

func (m *mount) change(path string, step func(dir *inode, name string) error) error {
	return m.do(Change, path, 0, func() error {
		dir, name, err := m.tree.parent(path)
		if err != nil {
			return err
		}
		return step(dir, name)
	})
}

// room needs the disk's lock.
func (m *mount) room() int64 {
	if m.tree != m.disk.tree {
		return 1 << 50
	}
	return max(0, m.disk.Capacity-m.disk.Taken-m.tree.used)
}

func (m *mount) Open(path string, flag int) (vfs.File, error) {
	f := &file{mount: m, name: path, direct: flag&vfs.Direct != 0, mode: flag & syscall.O_ACCMODE}
	var err error
	if flag&(os.O_CREATE|os.O_TRUNC) == 0 {
		err = m.look(path, func(n *inode) error { f.inode = n; return nil })
	} else {
		err = m.change(path, func(dir *inode, name string) (err error) {
			f.inode, err = m.create(dir, name, flag)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (m *mount) create(dir *inode, name string, flag int) (*inode, error) {
	n := dir.entries[name]
	switch {
	case n == nil && flag&os.O_CREATE == 0:
		return nil, syscall.ENOENT
	case n == nil:
		n = &inode{modified: m.process.Wall().Round(0)}
		m.tree.link(dir, link{name: name, to: n})
	case flag&os.O_EXCL != 0:
		return nil, syscall.EEXIST
	case n.isDir():
		return nil, syscall.EISDIR
	case flag&os.O_TRUNC != 0:
		m.tree.used -= n.bytes()
		n.truncate()
	}
	return n, nil
}

func (m *mount) Stat(path string) (info vfs.Info, err error) {
	err = m.look(path, func(n *inode) error {
		info = vfs.Info{Size: n.now.size, Modified: n.modified}
		return nil
	})
	return info, err
}

func (m *mount) List(dir string) (names []string, err error) {
	err = m.look(dir, func(n *inode) error {
		if !n.isDir() {
			return syscall.ENOTDIR
		}
		names = slices.Sorted(maps.Keys(n.entries))
		return nil
	})
	return names, err
}

func (m *mount) Mkdir(path string) error {
	return m.change(path, func(dir *inode, name string) error {
		if dir.entries[name] != nil {
			return syscall.EEXIST
		}
		m.tree.link(dir, link{name: name, to: newDir()})
		return nil
	})
}

func (m *mount) Rename(from, to string) error {
	return m.change(from, func(dir *inode, old string) error {
		other, name, err := m.tree.parent(to)
		switch {
		case err != nil:
			return err
		case other != dir:
			return syscall.EXDEV
		case dir.entries[old] == nil:
			return syscall.ENOENT
		}
		m.tree.link(dir, link{name: name, from: old, to: dir.entries[old]})
		return nil
	})
}

// Link makes a copy that is as durable as the file, since only files that never change are linked.
// So the second name takes room, and rots by itself.
func (m *mount) Link(from, to string) error {
	return m.change(to, func(dir *inode, name string) error {
		n, err := m.tree.find(from)
		switch {
		case err != nil:
			return err
		case dir.entries[name] != nil:
			return syscall.EEXIST
		case n.bytes() > m.room():
			return syscall.ENOSPC
		}
		m.tree.used += n.bytes()
		m.tree.link(dir, link{name: name, to: n.clone()})
		return nil
	})
}

// RemoveAll takes a directory's entries one by one, as the real one does.
func (m *mount) RemoveAll(path string) error {
	names, _ := m.List(path) // a file has none, and the removal meets any other error again
	for _, name := range names {
		if err := m.RemoveAll(path + "/" + name); err != nil {
			return err
		}
	}
	return m.do(Delete, path, 0, func() error {
		dir, name, missing := m.tree.parent(path)
		if missing == nil && dir.entries[name] != nil {
			m.tree.link(dir, link{name: name})
		}
		return nil
	})
}

func (m *mount) Space(dir string) (available, total uint64, err error) {
	err = m.look(dir, func(*inode) error {
		available, total = uint64(min(m.room(), m.disk.Capacity)), uint64(m.disk.Capacity)
		return nil
	})
	return available, total, err
}

func (m *mount) Lock(dir string) (held io.Closer, err error) {
	err = m.look(dir, func(n *inode) error {
		if m.tree.locked[n] {
			return fmt.Errorf("in use by another process: %w", syscall.EWOULDBLOCK)
		}
		m.tree.locked[n], held = true, lock{m, n}
		return nil
	})
	return held, err
}

type lock struct {
	*mount
	on *inode
}

func (l lock) Close() error {
	l.disk.mu.Lock()
	defer l.disk.mu.Unlock()
	delete(l.tree.locked, l.on)
	return nil
}
