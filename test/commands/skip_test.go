package commands_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/ops/tail"
	"fernmoor.example/reweave/internal/store/vfs"
)

// skip returns the span that billing has been moved past.
func (s *site) skip(span string) *api.Span {
	s.Helper()
	var out []byte
	var err error
	await.Until(s, "the shard to answer in the 2 s that the command gives it", func() bool {
		out, err = s.command("consumers skip billing " + span).CombinedOutput()
		return !bytes.Contains(out, []byte("does not answer for what follows"))
	})
	past := regexp.MustCompile(`is past (\S+)\. `).FindSubmatch(out)
	if err != nil || past == nil {
		s.Fatalf("the skip of %s: %v\n%s", span, err, out)
	}
	return must(tail.ParseSpan(string(past[1])))
}

func TestSkipPassesOnlyLostReadings(t *testing.T) {
	s := newSite(t)
	const readings = 12100 // enough for the first blocks to leave memory
	m := s.register(1)[0]
	s.run("consumers register billing")
	number, paths := s.fillFeed(m, readings)
	owes := func(want uint64) {
		t.Helper()
		s.run("consumers list billing --json", fmt.Sprintf(`"unconfirmed":%d,`, want))
	}
	s.refused(fmt.Sprintf("consumers skip billing %d:0-50", number), "reading 0 of shard")
	owes(readings)

	s.loseForGood(paths)
	var named []string
	await.Until(s, "an alert to name the lost readings", func() bool {
		reading, stop := context.WithTimeout(s.ctx, time.Second) // a reader meets the damage on each replica in turn
		defer stop()
		_ = s.admin.Replay(reading, &api.Span{Shard: number, To: readings}, func(*api.ReadingBatch) error { return nil })
		named = regexp.MustCompile(`readings (\S+), .*consumers skip`).FindStringSubmatch(s.alerts())
		return named != nil
	})
	lost := must(tail.ParseSpan(named[1]))
	skipped := s.skip(fmt.Sprintf("%d:0-%d", number, lost.To+2))
	if skipped.To == 0 || skipped.To > lost.To {
		t.Errorf("%v is lost, and it skipped %v", lost, skipped)
	}
	owes(readings - skipped.To)
}

// pack is where one lies in a feed's file, and the offsets of its readings. See internal/store/feed/packs.go.
type pack struct {
	body       int
	first, end uint64
}

func packsIn(file []byte) (whole []pack) {
	const headerBytes, firstAt, endAt, sizeAt = 48, 16, 24, 32
	for at := 0; at+headerBytes <= len(file); {
		size := int(binary.LittleEndian.Uint32(file[at+sizeAt:]))
		end := at + headerBytes + size
		if size == 0 || end > len(file) {
			break
		}
		whole, at = append(whole, pack{end - size/2, binary.LittleEndian.Uint64(file[at+firstAt:]), binary.LittleEndian.Uint64(file[at+endAt:])}), end+-end&(vfs.Align-1)
	}
	return whole
}

func TestSkipStopsBetweenTwoLosses(t *testing.T) {
	s := newSite(t)
	const readings = 32000 // enough for three packs to leave memory
	m := s.register(1)[0]
	s.run("consumers register billing")
	number, paths := s.fillFeed(m, readings)
	for _, path := range paths {
		await.Until(s, "three packs are written", func() bool { return len(packsIn(must(os.ReadFile(path)))) >= 3 })
	}
	s.loseForGood(nil)
	var packs []pack
	for _, path := range paths {
		packs = packsIn(must(os.ReadFile(path)))
		file := must(os.OpenFile(path, os.O_WRONLY, 0))
		for _, lost := range []pack{packs[0], packs[2]} {
			must(file.WriteAt([]byte("a bad sector"), int64(lost.body)))
		}
		s.check(file.Close())
	}
	sound := &api.Span{Shard: number, From: packs[1].first, To: packs[2].first}
	s.check(s.admin.Replay(s.oneStep(), sound, func(*api.ReadingBatch) error { return nil }))
	if first, known := s.admin.FindReadable(s.oneStep(), &api.Span{Shard: number, To: packs[2].end}); known && first != sound.From {
		t.Errorf("the nodes can read from %d on, and say %d", sound.From, first)
	} else if !known {
		t.Error("the nodes cannot say where the first loss ends")
	}
	if skipped := s.skip(fmt.Sprintf("%d:0-%d", number, packs[2].end)); skipped.To != sound.From {
		t.Errorf("it skipped %v, and the first readings that can be read are %v", skipped, sound)
	}
}
