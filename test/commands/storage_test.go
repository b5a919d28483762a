package commands_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/provision"
)

// wantNoKeysIn searches every file under a directory, as a thief would.
func (s *site) wantNoKeysIn(dir string, fleet []meter) {
	s.Helper()
	s.check(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a running node deletes files
		for _, m := range fleet {
			if bytes.Contains(content, m.NwkSKey[:]) || bytes.Contains(content, m.AppSKey[:]) {
				return fmt.Errorf("%s has a key of meter %016x", path, m.eui)
			}
		}
		return nil
	}))
}

func TestACopyOfADataDirectoryGivesNoKey(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(5), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, fleet...)
	s.delivered(5)
	s.wantNoKeysIn(string(s.Dir), fleet)
	s.run("backup site.backup" + withPassphrase)
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
	s.wantNoKeysIn(provision.Dir(filepath.Join(s.work, "new")).NodeData(101), fleet)

	// With another storage key, as a thief who has only the disk, a node reads nothing and erases nothing.
	node, path := s.Node(1), s.Dir.NodeCredential(1)
	s.check(node.Stop(s.ctx))
	issued := must(os.ReadFile(path))
	own, _, _ := bytes.Cut(issued, []byte("-----BEGIN REWEAVE STORAGE KEY"))
	s.check(os.WriteFile(path, own, 0o600))
	s.refused(fmt.Sprintf("serve --credential %s --data %s --listen %s", path, s.Dir.NodeData(1), node.Address), "storage key that this node's credential lacks")

	// A lost credential can be issued again.
	s.run("credential issue node 1")
	s.check(os.Rename(filepath.Join(s.work, "node-1.pem"), path))
	s.check(node.Start())
	s.check(node.WaitReady(s.ctx))

	// A running node moves its data to the key of whatever credential it is given.
	s.check(os.WriteFile(path, own, 0o600))
	log := func() string { return string(must(os.ReadFile(node.Log))) }
	await.Until(s, "the node to encrypt its data again", func() bool { return strings.Contains(log(), "keys of meters are encrypted") })
	s.check(node.Restart(s.ctx))
	s.check(node.WaitReady(s.ctx))
	s.Node(2).Kill()
	s.transmit(station, 1, fleet...)
	s.delivered(10)
	s.wantNoKeysIn(string(s.Dir), fleet)
	if strings.Contains(log(), `"level":"ERROR"`) {
		t.Error("the node logged an error")
	}
}
