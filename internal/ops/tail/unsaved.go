package tail

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// The cursors are saved after the lines, so a run that cannot make its last save leaves lines beyond them. The next run reads
// those back, goes on from the saved cursors, and leaves out the records that it found. It never moves a cursor by a line,
// since a power cut may have taken earlier lines, and other programs may write to the same file.

// trail is where a run's lines beyond the saved cursors would be. The zero value is that of an output which cannot be read back.
type trail struct {
	Path  string `json:"path,omitempty"`
	Inode uint64 `json:"inode,omitempty"`
	From  int64  `json:"from,omitempty"`
	// Head tells the file from one that was emptied, or got its inode, and has grown as long. It is 0 while the file is empty.
	Head uint32 `json:"head,omitempty"`
}

// headOf sums the start of a file's first line, which has a record's shard, offset and time.
func headOf(f io.ReaderAt) uint32 {
	var start [128]byte
	n, _ := f.ReadAt(start[:], 0) // a shorter file gives what it has
	line, _, _ := bytes.Cut(start[:n], []byte{'\n'})
	return crc32.ChecksumIEEE(line)
}

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// open also finds a file that has been renamed within its folder, as when logs are rotated.
func (t trail) open() (*os.File, error) {
	if t.Path == "" {
		return nil, errors.New("its output was no file that can be read back")
	}
	folder := filepath.Dir(t.Path)
	entries, err := os.ReadDir(folder)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && inodeOf(info) == t.Inode && info.Size() >= t.From {
			f, err := os.Open(filepath.Join(folder, entry.Name()))
			if err != nil || t.Head == 0 || headOf(f) == t.Head {
				return f, err
			}
			f.Close()
		}
	}
	return nil, fmt.Errorf("its output, %s, has been removed or cut short", t.Path)
}

// printedRecord has a record's time too, which tells it from another cluster's at the same offset.
type printedRecord struct {
	offset uint64
	unixMs int64
}

// unsaved has, by shard, the records that earlier runs printed beyond the saved cursors.
type unsaved map[uint32]*unsavedShard

type unsavedShard struct {
	records map[printedRecord]bool
	end     uint64 // follows the last of them
}

// readBack adds a trail's lines of one feed. They will now count as printed, so it takes only what the disk has.
func (u unsaved) readBack(t trail, audit bool, saved client.Cursors, inShare func(shard uint32) bool) error {
	f, err := t.open()
	if err != nil {
		return err
	}
	defer f.Close()
	if err := errors.Join(syncFile(f), dropCached(f, t.From)); err != nil {
		return err
	}
	if _, err := f.Seek(t.From, io.SeekStart); err != nil {
		return err
	}
	for lines := bufio.NewReader(f); ; {
		text, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var line struct {
			Shard              uint32
			Offset             uint64
			Time               time.Time
			Station            *string // only in the audit feed
			Replay, Correction bool
		}
		if json.Unmarshal(text, &line) != nil || line.Time.IsZero() || line.Replay || line.Correction || (line.Station != nil) != audit {
			continue // torn, or another program's
		}
		if line.Offset >= saved[line.Shard] && inShare(line.Shard) {
			u.add(line.Shard, printedRecord{line.Offset, line.Time.UnixMilli()})
		}
	}
}

func (u unsaved) add(shard uint32, r printedRecord) {
	if u[shard] == nil {
		u[shard] = &unsavedShard{records: map[printedRecord]bool{}}
	}
	u[shard].records[r], u[shard].end = true, max(u[shard].end, r.offset+1)
}

// forgetBefore drops the shards whose records are all behind the cursors.
func (u unsaved) forgetBefore(cursors client.Cursors) {
	maps.DeleteFunc(u, func(shard uint32, s *unsavedShard) bool { return cursors[shard] >= s.end })
}

type feedRecord interface {
	*api.Reading | *api.Verdict
	GetOffset() uint64
	GetTimeUnixMs() int64
}

// unprinted returns those of a shard's records that no earlier run has printed.
func unprinted[R feedRecord](s *unsavedShard, records []R) []R {
	if s == nil {
		return records
	}
	return slices.DeleteFunc(slices.Clone(records), func(r R) bool { return s.records[printedRecord{r.GetOffset(), r.GetTimeUnixMs()}] })
}
