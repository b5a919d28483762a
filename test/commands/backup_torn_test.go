package commands_test

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"

	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/provision"
)

// cutBackup takes a backup, and returns its header, and its stream before and after so many shards.
func (s *site) cutBackup(key *age.HybridIdentity, shards int) (header, before, after []byte) {
	var file bytes.Buffer
	s.check(backup.Take(s.ctx, &file, key.Recipient(), s.Authority, must(s.admin.Topology(s.ctx)), nil))
	plain := must(io.ReadAll(must(age.Decrypt(&file, key))))
	const headerBytes = len("reweave-backup") + 1
	stream := must(must(zstd.NewReader(nil)).DecodeAll(plain[headerBytes:], nil))
	messages := bufio.NewReader(bytes.NewReader(stream))
	s.check(protodelim.UnmarshalFrom(messages, &backuppb.BackupHead{}))
	for chunk := new(backuppb.Chunk); shards > 0; {
		if s.check(protodelim.UnmarshalFrom(messages, chunk)); len(chunk.Data) == 0 {
			shards--
		}
	}
	after = must(io.ReadAll(messages))
	return plain[:headerBytes], stream[:len(stream)-len(after)], after
}

func TestMetersThatAreStoredDuringABackupCanBeRemovedAfterARestore(t *testing.T) {
	s, key := newSite(t), must(age.GenerateHybridIdentity())
	const early, all, copied = 40, 100, 3
	s.register(early)
	header, before, _ := s.cutBackup(key, copied)
	fleet := s.register(all)
	_, _, after := s.cutBackup(key, copied)
	var file bytes.Buffer
	encrypted := must(age.Encrypt(&file, key.Recipient()))
	_, err := encrypted.Write(must(zstd.NewWriter(nil)).EncodeAll(append(before, after...), header[:len(header):len(header)]))
	s.check(errors.Join(err, encrypted.Close()))

	shards, whole, torn := shardmap.Of(must(s.admin.Topology(s.ctx))), early, 0
	var euis []uint64
	for i, m := range fleet {
		euis = append(euis, m.eui)
		switch {
		case i < early || shards.OfAddr(m.Addr.NwkAddr()) < copied:
		case shards.Home(m.eui) < copied:
			torn++
		default:
			whole++
		}
	}
	for _, n := range s.Nodes() {
		n.Kill()
	}
	made := must(must(backup.Open(&file, key)).Restore(s.ctx, provision.Dir(filepath.Join(s.work, "new")), nil, backup.Witnesses{}))
	if torn == 0 || len(made.Torn) != torn || made.Sessions != uint64(whole) {
		t.Errorf("%d sessions are whole and %d torn, want %d and %d", made.Sessions, len(made.Torn), whole, torn)
	}
	s.serveRestored()
	must(s.admin.RemoveMeters(s.ctx, euis...))
	if left := s.run("meters export"); strings.Count(left, "\n") > 1 {
		t.Errorf("these outlive their removal:\n%s", left)
	}
}
