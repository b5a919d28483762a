package fake

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// tree is the files of one life of the disk.
type tree struct {
	root   *inode
	used   int64
	locked map[*inode]bool
}

func newTree(root *inode) *tree {
	return &tree{root: root, used: root.bytes(), locked: map[*inode]bool{}}
}

// find takes a relative path to begin at the root.
func (t *tree) find(path string) (*inode, error) {
	n := t.root
	for name := range strings.SplitSeq(filepath.Clean(path), "/") {
		if name == "" || name == "." {
			continue
		}
		if !n.isDir() {
			return nil, syscall.ENOTDIR
		}
		n = n.entries[name]
		if n == nil {
			return nil, syscall.ENOENT
		}
	}
	return n, nil
}

func (t *tree) parent(path string) (dir *inode, name string, err error) {
	dir, err = t.find(filepath.Dir(filepath.Clean(path)))
	if err == nil && !dir.isDir() {
		err = syscall.ENOTDIR
	}
	return dir, filepath.Base(path), err
}

// link changes a directory, and frees what it replaces.
func (t *tree) link(dir *inode, l link) {
	if old := dir.entries[l.name]; old != nil && old != l.to {
		t.used -= old.bytes()
		old.walk("", func(_ string, n *inode) { n.removed = true })
	}
	l.apply(dir.entries)
	dir.unsynced = append(dir.unsynced, l)
}

// inode is a file or a directory, as processes see it and as the medium has it.
type inode struct {
	now, durable contents
	dirty        []int // the pages that a sync would write, perhaps repeated
	modified     time.Time
	removed      bool

	entries, durableEntries map[string]*inode
	unsynced                []link
}

// link points a name at an inode, or at nothing. A rename takes another away in the same step.
type link struct {
	name, from string
	to         *inode
}

func (l link) apply(entries map[string]*inode) {
	delete(entries, l.from)
	entries[l.name] = l.to
	if l.to == nil {
		delete(entries, l.name)
	}
}

func newDir() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func (n *inode) isDir() bool { return n.entries != nil }

func (n *inode) walk(path string, visit func(path string, n *inode)) {
	visit(path, n)
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].walk(filepath.Join(path, name), visit)
	}
}

func (n *inode) bytes() (total int64) {
	n.walk("", func(_ string, n *inode) { total += int64(len(n.now.pages)) * pageBytes })
	return total
}

// sync with written false forgets what it had to write.
func (n *inode) sync(written bool) {
	if written {
		n.durableEntries, n.unsynced = maps.Clone(n.entries), nil
		n.durable.resize(n.now.size)
		for _, i := range n.dirty {
			if i < len(n.now.pages) {
				n.durable.pages[i] = n.now.pages[i]
			}
		}
	}
	n.dirty = n.dirty[:0]
}

// clone copies all that is under n, synced or not.
func (n *inode) clone() *inode { return cloner{}.clone(n) }

type cloner map[*inode]*inode

func (done cloner) clone(n *inode) *inode {
	if n == nil || done[n] != nil {
		return done[n]
	}
	c := &inode{
		now: n.now.clone(), durable: n.durable.clone(), dirty: slices.Clone(n.dirty), modified: n.modified,
		entries: done.entries(n.entries), durableEntries: done.entries(n.durableEntries),
	}
	for _, l := range n.unsynced {
		c.unsynced = append(c.unsynced, link{l.name, l.from, done.clone(l.to)})
	}
	done[n] = c
	return c
}

func (done cloner) entries(of map[string]*inode) map[string]*inode {
	entries := maps.Clone(of)
	for name, n := range of {
		entries[name] = done.clone(n)
	}
	return entries
}

// afterCrash returns a copy that has, of each change that was not synced, those that are kept.
func (n *inode) afterCrash(kept func() bool) *inode {
	if !n.isDir() {
		left := n.torn(kept)
		return &inode{now: left, durable: left.clone(), modified: n.modified}
	}
	entries := maps.Clone(n.durableEntries)
	for _, l := range n.unsynced {
		if kept() {
			l.apply(entries)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		entries[name] = entries[name].afterCrash(kept)
	}
	return &inode{entries: entries, durableEntries: maps.Clone(entries)}
}
