package backup

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"

	"github.com/google/renameio/v2"

	"fernmoor.example/reweave/internal/ops/backup/place"
)

// Notes keeps word of the last restore beside a backup. Two restores of one history would otherwise begin the same era, at random
// offsets, and a job that follows a table's rising offsets would miss the second's rows unless that restore had read the table.
type Notes interface {
	read(ctx context.Context) ([]byte, error)
	write(ctx context.Context, text []byte) error
}

type lastRestore struct {
	Cluster   string `json:"cluster"`
	BeganUnix int64  `json:"began_unix"`
	Era       uint64 `json:"era"`
}

// mostNotedEra keeps a damaged note from using up the eras.
const mostNotedEra = 255

// eraTaken returns the newest era that a restore is known to have begun since a backup, or 0. If a backup is
// newer than that restore, it either knows that era or shows that the old cluster went on.
func (b *Backup) eraTaken(ctx context.Context) (uint64, error) {
	if b.Notes == nil {
		return 0, nil
	}
	text, err := b.Notes.read(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	var last lastRestore
	if err == nil && (json.Unmarshal(text, &last) != nil || last.Era > mostNotedEra) {
		err = errUnreadable
	}
	if err != nil || last.Cluster != b.Authority.Cluster() || last.BeganUnix < b.Taken.Unix() {
		return 0, err
	}
	return last.Era, nil
}

func (b *Backup) noteRestore(ctx context.Context, last lastRestore) error {
	if b.Notes == nil {
		return errors.New("it is not in a file")
	}
	text, err := json.Marshal(last)
	if err != nil {
		return err
	}
	return b.Notes.write(ctx, append(text, '\n'))
}

type shelfNotes struct{ Shelf }

func (s shelfNotes) read(ctx context.Context) ([]byte, error) {
	return place.Read(ctx, s, lastRestoreName)
}

func (s shelfNotes) write(ctx context.Context, text []byte) error {
	return place.Write(ctx, s, lastRestoreName, text)
}

type fileNotes string

// NotesBeside returns those of a backup that was taken by hand.
func NotesBeside(path string) Notes { return fileNotes(path + "-" + lastRestoreName) }

func (f fileNotes) read(context.Context) ([]byte, error) { return os.ReadFile(string(f)) }

func (f fileNotes) write(_ context.Context, text []byte) error {
	return renameio.WriteFile(string(f), text, 0o600)
}
