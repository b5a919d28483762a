package fake

// Rot flips a bit in a written page of some file at or under a path, and
// returns that file's path, or "" if there is none.
func (d *Disk) Rot(under string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	top, err := d.tree.find(under)
	if err != nil {
		return ""
	}
	var (
		victim      *inode
		name        string
		index, seen int
	)
	top.walk(under, func(path string, n *inode) {
		for i, p := range n.now.pages {
			if p == nil {
				continue
			}
			seen++
			if d.random.IntN(seen) == 0 {
				victim, name, index = n, path, i
			}
		}
	})
	if victim != nil {
		victim.flip(index, d.random.IntN(8*int(min(pageBytes, victim.now.size-int64(index)*pageBytes))))
	}
	return name
}

// Files returns the paths of the files under a directory, in order.
func (d *Disk) Files(dir string) (paths []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if top, err := d.tree.find(dir); err == nil {
		top.walk(dir, func(path string, n *inode) {
			if !n.isDir() {
				paths = append(paths, path)
			}
		})
	}
	return paths
}

// Halve cuts off the second half of a file's pages, durably, if there is such a file.
func (d *Disk) Halve(path string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if n, err := d.tree.find(path); err == nil {
		kept := len(n.now.pages) / 2
		d.tree.used -= int64(len(n.now.pages)-kept) * pageBytes
		n.now.resize(int64(kept) * pageBytes)
		n.durable.resize(min(n.durable.size, n.now.size))
	}
}

// Delete removes a file or directory, durably, if there is one.
func (d *Disk) Delete(path string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if dir, name, err := d.tree.parent(path); err == nil {
		d.tree.link(dir, link{name: name})
		dir.sync(true)
	}
}
