package metersync

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/google/renameio/v2"
)

// position is a place in a round. With no application it is the start.
type position struct {
	Application string `json:"application"`
	Offset      int    `json:"offset"`
}

// Bookmark is the state that outlasts a restart. Losing it costs only time. Its file is
//
//	{"version": 1, "id": "...", "application": "...", "offset": 0}
type Bookmark struct {
	// ID is a name under which a broker can keep events for this process and its successors.
	ID   string
	at   position
	path string
}

const bookmarkVersion = 1

type bookmarkFile struct {
	Version int    `json:"version"`
	ID      string `json:"id"`
	position
}

// OpenBookmark reads a bookmark, or makes one.
func OpenBookmark(path string) (*Bookmark, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		b := &Bookmark{ID: "reweave" + rand.Text()[:16], path: path}
		return b, b.move(position{})
	} else if err != nil {
		return nil, err
	}
	var file bookmarkFile
	if json.Unmarshal(text, &file) != nil || file.Version != bookmarkVersion || file.ID == "" || file.Offset < 0 {
		return nil, fmt.Errorf("%s is not a state file of version %d: name another, or delete it", path, bookmarkVersion)
	}
	return &Bookmark{file.ID, file.position, path}, nil
}

func (b *Bookmark) move(to position) error {
	b.at = to
	text, err := json.Marshal(bookmarkFile{bookmarkVersion, b.ID, to})
	if err != nil {
		return err
	}
	return renameio.WriteFile(b.path, append(text, '\n'), 0o600)
}
