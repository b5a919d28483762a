package hosted

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/store/seal"
)

func TestChildrenRestartFromFilesOfTheirOwnOnceTheirParentsHaveGone(t *testing.T) {
	t.Parallel()
	const meters, frames = 100, 5000
	top, cfg := loneCluster(t)
	cfg.Layout, cfg.FeedSegmentBlocks, cfg.Keys = must(bootstrap(cfg, top, true)), 4, seal.NewKeyring([]seal.Key{{1}}, cfg.Process.Uint64)
	l := startLone(t, cfg)
	open := func(number int) *Shard {
		s := newShard(&Group{env: l.env, number: number})
		t.Cleanup(s.closeFeeds)
		return s
	}
	save := func(s *Shard) *bytes.Buffer {
		var checkpoint bytes.Buffer
		image := s.Capture()
		l.check(image.Save(&checkpoint))
		image.Release(true)
		return &checkpoint
	}
	parent, log, whole := open(5), entry.NewReader().NewWriter(1<<30), codec.Range{Of: 1}
	commit := func(clock time.Duration, command *commandpb.Command) {
		log.Command(commandpb.Encode(command))
		l.check(parent.state.Follow(log.Flush(levels.Newest, clock)))
		parent.kept.Publish()
	}

	// The first half of the meters end up in the archive.
	put, ended, rows, key := &commandpb.Put{}, &commandpb.SessionRefs{}, &commandpb.Rows{SpillAt: 1}, []byte("a network key...")
	var addrs []frame.DevAddr
	for i := range uint32(meters) {
		put.Meters = append(put.Meters, &api.Meter{DevEui: uint64(i + 1), DevAddr: i + 1, NwkSKey: key, AppSKey: key, Profile: api.Profile_PROFILE_LEAN})
		if i < meters/2 {
			ended.Refs, rows.Rows = append(ended.Refs, record.RefOf(put.Meters[i])), append(rows.Rows, i)
		}
	}
	commit(0, &commandpb.Command{Op: &commandpb.Command_Put{Put: put}})
	commit(0, &commandpb.Command{Op: &commandpb.Command_End{End: ended}})
	commit(sessions.KeepEnded, &commandpb.Command{Op: &commandpb.Command_Bury{Bury: rows}})
	for i := range frames {
		keys := frame.Session{Addr: frame.DevAddr(1000 + i), Profile: frame.Lean}
		data, _, err := cfg.Format.Encode(nil, &keys, frame.Uplink{Payload: make([]byte, cfg.Format.ReadingLen())})
		l.check(err)
		log.Step(&entry.Step{Code: entry.KeepFrame, Report: record.AppendReport(nil, &api.Report{Frame: data}, 1, 0)})
		addrs = append(addrs, keys.Addr)
	}
	split := &commandpb.Command{Op: &commandpb.Command_Split{Split: &commandpb.Split{Range: &api.HashRange{Of: 1}, Children: []uint32{6, 7}}}}
	commit(0, split)
	save(parent)
	log.Step(&entry.Step{Code: entry.Sorted, Data: kept.AppendSides(nil, whole, addrs)})
	commit(0, split)

	var checkpoints []*bytes.Buffer
	for side, half := range parent.state.TakeHalves() {
		child := open(6 + side)
		l.check(parent.handDown(half, child))
		checkpoints = append(checkpoints, save(child))
	}
	save(parent)
	if _, err := os.Stat(filepath.Join(l.env.Dir, "tombstones", fmt.Sprint(5))); err == nil || parent.tables.Bytes() > 8192 {
		t.Errorf("the sealed shard still has its archive, or %d bytes of tables", parent.tables.Bytes())
	}
	l.check(parent.Reset())

	var live, waiting, archived uint64
	for side, checkpoint := range checkpoints {
		child, own := open(6+side), whole.Half(codec.Side(side))
		l.check(child.Load(checkpoint))
		l.check(child.state.Check())
		live, waiting = live+child.state.Totals().Sessions, waiting+child.state.Kept().Waiting
		for one := range slices.Chunk(must(child.tombstones.Page(1, archive.Record{})), archive.RecordBytes) {
			if own.Has(uint64(one[0])) {
				archived++
			}
		}
		for reader, offset := child.kept.NewReader(), uint64(0); offset < frames; {
			for _, stored := range must(reader.Read(offset)).All() {
				if addr, _ := kept.Parse(stored); addr != addrs[offset] {
					t.Fatalf("child %d has a frame of %x at %d", side, addr, offset)
				}
				offset++
			}
		}
		if tables := must(os.ReadDir(l.env.tablesDir(6 + side))); bytes.Contains(must(os.ReadFile(l.env.tablesDir(6+side)+"/"+tables[0].Name())), key) {
			t.Errorf("child %d has a key on its disk in the clear", side)
		}
	}
	if live != meters/2 || archived != meters/2 || waiting != frames {
		t.Errorf("the children have %d sessions, %d tombstones and %d kept frames", live, archived, waiting)
	}
}
