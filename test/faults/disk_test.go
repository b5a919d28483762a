//go:build faults && linux

package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// copyDisk copies a node's data as a power cut would leave it at best: from one
// moment, in the middle of whatever it was writing.
func (n *node) copyDisk() (backup string) {
	backup, err := os.MkdirTemp(n.rig.dir.Node(n.id), "backup-")
	n.rig.must(err)
	if n.wanted {
		n.pause()
		defer n.resume()
	}
	n.rig.command("cp", "-a", n.data()+"/.", backup)
	return backup
}

func (n *node) wipeDisk() {
	n.rig.note("wipe the disk of node %d", n.id)
	n.rig.command("find", n.data(), "-mindepth", "1", "-delete")
}

func (n *node) restoreDisk(backup string) {
	n.wipeDisk()
	n.rig.note("restore an old copy to node %d", n.id)
	n.rig.command("cp", "-a", backup+"/.", n.data())
}

// damageDisk changes a share of the node's files, and at least one. Damage
// returns a file's new content, or nil to delete it.
func (n *node) damageDisk(share float64, damage func(r *rig, content []byte) []byte) {
	n.damageFolder("", share, damage)
}

func (n *node) damageFolder(folder string, share float64, damage func(r *rig, content []byte) []byte) {
	r := n.rig
	var paths []string
	r.must(filepath.Walk(filepath.Join(n.data(), folder), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	if len(paths) == 0 { // as when a rebuilt replica has not written yet
		return
	}
	r.rand.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	paths = paths[:max(1, int(share*float64(len(paths))))]
	for _, path := range paths {
		content, err := os.ReadFile(path)
		r.must(err)
		content = damage(r, content)
		if content == nil {
			r.must(os.Remove(path))
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0) // in place, for a node that has it open
		r.must(err)
		_, err = file.Write(content)
		r.must(errors.Join(err, file.Truncate(int64(len(content))), file.Close()))
	}
	r.note("damaged %d files of node %d, such as %s", len(paths), n.id, paths[0])
}

// written is the length of a file without any zeros reserved at its end.
func written(content []byte) int {
	end := len(content)
	for end > 1 && content[end-1] == 0 {
		end--
	}
	return end
}

func flipBit(r *rig, content []byte) []byte {
	content[r.rand.IntN(written(content))] ^= 1 << r.rand.IntN(8)
	return content
}

func zeroPage(r *rig, content []byte) []byte {
	from := r.rand.IntN(written(content)) &^ 4095
	clear(content[from:min(len(content), from+4096)])
	return content
}

func cutShort(r *rig, content []byte) []byte { return content[:r.rand.IntN(written(content))] }

func deleteFile(*rig, []byte) []byte { return nil }

func (n *node) mountSmallDisk() {
	n.rig.must(os.MkdirAll(n.data(), 0o700))
	first := n.copyDisk()
	n.rig.must(syscall.Mount("tmpfs", n.data(), "tmpfs", 0, fmt.Sprintf("size=%d,mode=700", n.rig.diskBytes)))
	n.rig.Cleanup(func() {
		n.process.Kill() // or else it logs that its files have gone
		n.rig.must(syscall.Unmount(n.data(), syscall.MNT_DETACH))
	})
	n.rig.command("cp", "-a", first+"/.", n.data())
}

// fillDisk takes all the space of a small disk at once, as another program might.
func (n *node) fillDisk() (free func()) {
	r := n.rig
	ballast, err := os.Create(filepath.Join(n.data(), "ballast"))
	r.must(err)
	r.must(os.Remove(ballast.Name())) // it takes space without being in the node's sight
	for block := make([]byte, 1<<20); err == nil; {
		_, err = ballast.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		r.Fatal(err)
	}
	r.note("filled the disk of node %d", n.id)
	return func() {
		r.must(ballast.Close())
		r.note("freed the disk of node %d", n.id)
	}
}

// backUp keeps a copy of each node's disk for rolledBack.
func (r *rig) backUp(nodes ...*node) {
	for _, n := range nodes {
		n.backup = n.copyDisk()
		r.awaitReady(r.shuffled()...)
	}
}

// rolledBack is a crash after which the node has its last backup, or an empty
// disk if it has none.
var rolledBack = outage{"rolled-back", killed.begin, func(n *node) {
	if n.backup == "" {
		n.wipeDisk()
	} else {
		n.restoreDisk(n.backup)
	}
	n.start()
}}
