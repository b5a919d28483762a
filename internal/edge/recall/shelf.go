package recall

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2/maybe"
)

const (
	stateFile = "state1"
	// pagesPerFile bounds what a save or a load holds at once, to 1 MB.
	pagesPerFile = 128
)

// Shelf keeps a Memory in a directory while its reports may be the last copies. Each page is
// written at most once, and none while acknowledgements come unless it is owed, which spares the flash. It is not safe for concurrent use.
type Shelf struct {
	memory *Memory
	dir    string
	boot   func() Boot

	opened  bool
	lineage uint64
	files   map[uint64]int64 // their sizes, by number
	last    uint64           // the highest number of a file
	stored  state
	leftOut int
}

// state is in stateFile, as JSON.
type state struct {
	// Whole says that the files have every report which was acknowledged after Forgot.
	Whole  bool   `json:"whole"`
	Forgot Stamp  `json:"forgot"`
	Answer answer `json:"answer"`
	// Lineage is that of the run which found the files whole. Release 0.6 gives none.
	Lineage uint64 `json:"lineage,omitempty"`
}

// NewShelf touches no file. The memory gives no Answer until Open or GiveUp.
func NewShelf(m *Memory, dir string, boot func() Boot) *Shelf {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.loading = true
	return &Shelf{memory: m, dir: dir, boot: boot, files: map[uint64]int64{}}
}

// SavedSince reports whether a shelf's directory has any reports that were written after some time. It takes no lock.
func SavedSince(dir string, since time.Time) bool {
	files, _ := os.ReadDir(dir) // one that cannot be read has none to give
	return slices.ContainsFunc(files, func(file os.DirEntry) bool {
		info, err := file.Info()
		return err == nil && strings.HasSuffix(file.Name(), fileSuffix) && info.ModTime().After(since)
	})
}

// GiveUp lets the memory answer without what earlier runs left. Open may still follow.
func (s *Shelf) GiveUp() {
	m := s.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	m.loading = false
	m.review()
}

// Open gives the memory what earlier runs left, once no other process can be using the directory. The shelf works even after an error.
// The lineage must have changed if a run may have come in between that ignored the directory, and so left it looking whole.
func (s *Shelf) Open(lineage uint64, now time.Time) error {
	pages, err := s.read(now)
	s.opened, s.lineage = true, lineage
	whole := s.stored.Whole && err == nil && cmp.Or(s.stored.Lineage, lineage) == lineage
	m := s.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range pages { // whose hour begins again
		p.beforeGap = !whole || m.evicted
		m.account(p, +1)
	}
	if m.pages = append(pages, m.pages...); whole && !m.evicted {
		m.forgot = new(s.stored.Forgot)
	}
	if err == nil {
		m.answer = s.stored.Answer
	}
	m.loading = false
	m.review()
	return err
}

func (s *Shelf) path(number uint64) string {
	return filepath.Join(s.dir, fmt.Sprintf("%016x%s", number, fileSuffix))
}

func (s *Shelf) read(now time.Time) (pages []*page, failed error) {
	entries, err := os.ReadDir(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	failed, boot := err, s.boot()
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") { // a draft that a crash has left, and that takes room
			_ = os.Remove(filepath.Join(s.dir, entry.Name()))
		}
		name, isOurs := strings.CutSuffix(entry.Name(), fileSuffix)
		number, err := strconv.ParseUint(name, 16, 64)
		if !isOurs || err != nil {
			continue
		}
		s.last = max(s.last, number)
		file, err := os.ReadFile(s.path(number))
		if err != nil { // it stays for the next run
			failed = errors.Join(failed, err)
			continue
		}
		sound, whole := parsePages(file, boot, now)
		if !whole {
			failed = errors.Join(failed, fmt.Errorf("%s is damaged", s.path(number)))
		}
		for _, p := range sound {
			p.file = number
		}
		pages, s.files[number] = append(pages, sound...), int64(len(file))
	}
	text, err := os.ReadFile(filepath.Join(s.dir, stateFile))
	if err == nil {
		err = json.Unmarshal(text, &s.stored)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		failed = errors.Join(failed, err)
	}
	return pages, failed
}

// plan is what the directory should have.
type plan struct {
	state
	unsaved []*page
	unused  map[uint64]int64 // files
	leftOut int              // reports that have no room
}

// plan keeps the newest pages that have room, among those that are saved, or among all if the rest are to be.
func (s *Shelf) plan(room int64, saving bool) plan {
	m := s.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	next, from := plan{unused: maps.Clone(s.files)}, len(m.pages)
	for ; from > 0; from-- {
		p := m.pages[from-1]
		if p.file != 0 || saving {
			room -= int64(headBytes + len(p.data))
		}
		_, exists := s.files[p.file]
		_, unused := next.unused[p.file]
		if inKeptFile := exists && !unused; room < 0 && !inKeptFile {
			break
		} else if delete(next.unused, p.file); p.file == 0 {
			p.sealed, next.unsaved = p.sealed || saving, append(next.unsaved, p)
		}
	}
	slices.Reverse(next.unsaved)
	forgot := m.forgot
	for _, p := range m.pages[:from] {
		next.leftOut += p.count
		if p.file = 0; !p.beforeGap {
			forgot = new(forgot.orLater(p.Stamp))
		}
	}
	if next.Answer = m.answer.stored(); forgot != nil && len(next.unsaved) == 0 {
		next.Whole, next.Forgot, next.Lineage = true, *forgot, s.lineage
	}
	return next
}

// LacksOwed reports whether some report that a restored cluster still waits for is in no file.
func (s *Shelf) LacksOwed() bool {
	m := s.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.left > 0 && slices.ContainsFunc(m.pages, func(p *page) bool { return p.owed && p.file == 0 })
}

// Tidy deletes the files whose pages have been forgotten, and the oldest if they take more than room. It
// records that the files are no longer whole, once that is so. Call it every second or so.
func (s *Shelf) Tidy(room int64) error {
	if len(s.files) == 0 && !s.stored.Whole {
		return nil
	}
	return s.follow(s.plan(room, false))
}

// Save is Tidy, but also writes and syncs one file of the pages that have none. Call it again while it says that there are more.
func (s *Shelf) Save(room int64) (more bool, _ error) {
	if !s.opened {
		return false, nil
	}
	next := s.plan(room, true)
	s.leftOut = next.leftOut
	if err := s.follow(next); err != nil || len(next.unsaved) == 0 {
		return false, err
	}
	// A file is kept or deleted whole, so it is a small part of the room.
	perFile := int(min(max(room/8/pageBytes, 1), pagesPerFile))
	return true, s.write(next.unsaved[:min(len(next.unsaved), perFile)])
}

// LeftOut is how many reports the last Save had no room for.
func (s *Shelf) LeftOut() int { return s.leftOut }

// Bytes is the size of its files.
func (s *Shelf) Bytes() (sum int64) {
	for _, size := range s.files {
		sum += size
	}
	return sum
}

// follow stores the state first, so that it never claims what a deleted file had.
func (s *Shelf) follow(next plan) (failed error) {
	if next.state != s.stored && (next.Whole || s.stored.Whole) {
		if err := s.store(next.state); err != nil {
			return err
		}
	}
	for number := range next.unused {
		if err := os.Remove(s.path(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			failed = errors.Join(failed, err)
		} else {
			delete(s.files, number)
		}
	}
	return failed
}

func (s *Shelf) write(pages []*page) error {
	var file []byte
	boot, now := s.boot(), time.Now()
	s.memory.mu.Lock()
	for _, p := range pages {
		file = appendPage(file, p, boot, now)
	}
	s.memory.mu.Unlock()
	if err := s.put(s.path(s.last+1), file); err != nil {
		return err
	}
	s.last++
	s.files[s.last] = int64(len(file))
	for _, p := range pages {
		p.file = s.last
	}
	return nil
}

func (s *Shelf) store(next state) error {
	text, err := json.Marshal(next)
	if err == nil {
		err = s.put(filepath.Join(s.dir, stateFile), text)
	}
	if err == nil {
		s.stored = next
	}
	return err
}

// put replaces a file durably. A failed sync is only an error, since the agent must go on with a failing disk.
func (s *Shelf) put(path string, content []byte) error {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	if err := maybe.WriteFile(path, content, 0o600); err != nil { // since the client also builds for Windows
		return err
	}
	dir, err := os.Open(s.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
