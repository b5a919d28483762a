package shard

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/store/archive"
	"fernmoor.example/reweave/internal/store/tablefile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// This file uses only what the last release has too, so that it can be copied into that release's
// tree. experiments/shardlogs does so, and compares the two on any number of logs.

type hashedFeed struct{ *xxhash.Digest }

func (f hashedFeed) Append(stored []byte) {
	_, _ = f.Write(append([]byte{byte(len(stored))}, stored...))
}

func (f hashedFeed) Add(batch []archive.Record) {
	for _, stored := range batch {
		f.Append(stored[:])
	}
}

// unreadArchive stands for the cold one, which only a leader reads.
type unreadArchive struct{ hashedFeed }

func (unreadArchive) Page(uint64, archive.Record) ([]byte, error) { panic("an entry read the archive") }
func (unreadArchive) Find(uint64, []uint32, func(archive.Record)) error {
	panic("an entry read the archive")
}

// replay applies a log to the state of an image, or else to an empty one, with checkpoints and restarts on the way.
// It returns a line for each of the first entries, and then for more and more of them, with a hash of all feeds, images, children, checkpoints and table files so far.
func replay(t *testing.T, start, log []byte) (lines []string) {
	must := func(err error) {
		if err != nil {
			t.Helper()
			t.Fatalf("line %d: %v", len(lines), err)
		}
	}
	all, dir := hashedFeed{xxhash.New()}, t.TempDir()
	fresh := func() (*State, *tablefile.File) {
		s := New(frame.Default(), all, all)
		s.KeepIn(all)
		s.ArchiveInto(all)
		ChillInto(s, unreadArchive{all})
		return s, tablefile.New(vfs.System, dir)
	}
	s, tables := fresh()
	if start != nil {
		must(s.Read(bytes.NewReader(start)))
	}
	// A shard that begins again forks first. In release 0.7 it has no level until its next entry, so it is compared only from there.
	for start == nil && len(log) > 4 && log[4] == entry.Fork(0)[0] {
		size := 4 + binary.LittleEndian.Uint32(log)
		must(s.Follow(log[4:size]))
		log = log[size:]
	}
	for n := 1; len(log) > 0; n++ {
		for range 1 + n/300*n/300 { // a long log is looked at less and less often
			if len(log) > 0 {
				size := 4 + binary.LittleEndian.Uint32(log)
				if s.Follow(log[4:size]) != nil { // a replica stops here
					return append(lines, "refused")
				}
				log = log[size:]
				for _, half := range s.TakeHalves() {
					if half.Begins() {
						image := half.State(all, all).Capture()
						must(image.Write(all))
						image.Release()
					}
				}
			}
		}
		var checkpoint bytes.Buffer
		image := s.Capture()
		must(image.Write(all))
		if n%7 == 0 {
			must(image.Save(io.MultiWriter(&checkpoint, all), tables))
			must(tables.Prune())
			files, _ := filepath.Glob(filepath.Join(dir, "*"))
			for _, name := range files {
				data, err := os.ReadFile(name)
				must(err)
				all.Append(data)
			}
		}
		image.Release()
		if n%35 == 0 {
			s, tables = fresh()
			must(s.Load(&checkpoint, tables))
		}
		lines = append(lines, fmt.Sprintf("%08x", uint32(all.Sum64())))
	}
	return lines
}

var (
	logsIn     = flag.String("logs", "testdata/logs", "the `directory` of logs to replay")
	raisedIn   = flag.String("raised", "testdata/raised.zip", "the `archive` of raised shards to go on from")
	hashesInto = flag.Bool("write-hashes", false, "write each log's hashes, rather than check them")
)

// Each file NAME.log has entries of released levels, each after its length (4), and NAME.hashes what the release that wrote them made of them.
func TestLogsOfEarlierLevelsGiveWhatTheirReleaseGave(t *testing.T) {
	replayAll(t, os.DirFS(*logsIn))
}

// The archive has what release 0.7 made of the logs in testdata/older: each NAME.start is a shard that it has raised to level 6.
func TestShardsThatWereRaisedToTheOldestLevelGoOnAsTheyDid(t *testing.T) {
	archive, err := zip.OpenReader(*raisedIn)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { archive.Close() })
	replayAll(t, archive)
}

func replayAll(t *testing.T, files fs.FS) {
	names, _ := fs.Glob(files, "*.log")
	if len(names) == 0 {
		t.Fatal("there are no logs")
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, err := fs.ReadFile(files, name)
			if err != nil {
				t.Fatal(err)
			}
			name = strings.TrimSuffix(name, ".log")
			start, _ := fs.ReadFile(files, name+".start") // most have none
			got := replay(t, start, log)
			if *hashesInto {
				err = os.WriteFile(filepath.Join(*logsIn, name+".hashes"), []byte(strings.Join(got, "\n")+"\n"), 0o644)
			}
			stored, readErr := fs.ReadFile(files, name+".hashes")
			want := strings.Fields(string(stored))
			if err != nil || readErr != nil || len(got) != len(want) {
				t.Fatalf("%d lines, and %d hashes: %v, %v", len(got), len(want), err, readErr)
			}
			for i := range got {
				if got[i] != want[i] {
					t.Fatalf("line %d of %d is the first after which something differs", i, len(got))
				}
			}
		})
	}
}
