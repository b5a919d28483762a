package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernmoor.example/reweave/internal/ops/backup/place"
)

// Shelf is the directory or bucket of one cluster's scheduled backups. It has these files, and leaves any other alone.
//
//	reweave.json        a label
//	running.json        a sign of life
//	restored.json       word of the last restore
//	authority.age       the authority's file, in an envelope
//	NUMBER-TIME.backup  a backup. The numbers give their order, whatever the clock did.
//	NUMBER-TIME.json    its manifest, which is written once it is stored
//	HASH.erasure        a backuppb.ErasureRecord, in an envelope
type Shelf struct{ place.Place }

const (
	labelName, authorityName                    = "reweave.json", "authority.age"
	backupSuffix, manifestSuffix, erasureSuffix = ".backup", ".json", ".erasure"
	lifeName, lastRestoreName                   = "running.json", "restored.json"
	timeInName                                  = "20060102T150405Z"
)

// ShelfAt takes an address as place.At does.
func ShelfAt(address string) (Shelf, error) {
	p, err := place.At(address)
	return Shelf{p}, err
}

type manifest struct {
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
	// Holed lists the shards that lack some records, which were damaged on every replica.
	Holed []uint32 `json:"holed_shards,omitempty"`
	// Erasures names the records that were there when it began, and that its restore therefore does not need.
	Erasures []string `json:"erasures,omitempty"`
}

// Stored is a backup on a shelf.
type Stored struct {
	Name  string    `json:"name"`
	Began time.Time `json:"began"`
	Bytes int64     `json:"bytes"`

	number uint64
}

func (s Stored) manifestName() string {
	return strings.TrimSuffix(s.Name, backupSuffix) + manifestSuffix
}

func parseStored(file place.File, suffix string) (Stored, bool) {
	stem, has := strings.CutSuffix(file.Name, suffix)
	digits, stamp, _ := strings.Cut(stem, "-")
	number, notNumber := strconv.ParseUint(digits, 10, 63)
	began, notTime := time.Parse(timeInName, stamp)
	return Stored{stem + backupSuffix, began, file.Bytes, number}, has && notNumber == nil && notTime == nil
}

// Contents is what a shelf has at one moment.
type Contents struct {
	// Backups has the newest first.
	Backups   []Stored
	Erasures  []place.File
	manifests []Stored
}

// Contents lists the shelf.
func (s Shelf) Contents(ctx context.Context) (c Contents, _ error) {
	files, err := s.List(ctx)
	for _, file := range files {
		if stored, is := parseStored(file, backupSuffix); is {
			c.Backups = append(c.Backups, stored)
		} else if stored, is := parseStored(file, manifestSuffix); is {
			c.manifests = append(c.manifests, stored)
		} else if strings.HasSuffix(file.Name, erasureSuffix) && !strings.HasPrefix(file.Name, ".") {
			c.Erasures = append(c.Erasures, file)
		}
	}
	slices.SortFunc(c.Backups, func(a, b Stored) int { return cmp.Or(cmp.Compare(b.number, a.number), b.Began.Compare(a.Began)) })
	return c, err
}

func (c Contents) nextName(began time.Time) string {
	number := uint64(1)
	if len(c.Backups) > 0 {
		number += c.Backups[0].number
	}
	return fmt.Sprintf("%08d-%s%s", number, began.UTC().Format(timeInName), backupSuffix)
}

func (c Contents) erasureNames() (names []string) {
	for _, file := range c.Erasures {
		names = append(names, file.Name)
	}
	return names
}

// errUnreadable is for a file that was fetched, and is not what it should be.
var errUnreadable = errors.New("it is damaged")

func (s Shelf) readJSON(ctx context.Context, name string, into any) error {
	text, err := place.Read(ctx, s, name)
	if err == nil && json.Unmarshal(text, into) != nil {
		return fmt.Errorf("%s in %s: %w", name, s, errUnreadable)
	}
	return err
}

func (s Shelf) writeJSON(ctx context.Context, name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return place.Write(ctx, s, name, append(text, '\n'))
}

// store adds a backup, which fill writes, and then its manifest.
func (s Shelf) store(ctx context.Context, name string, erasures []string, fill func(w io.Writer, holed func(shard uint32)) error) (manifest, error) {
	m, sum := manifest{Erasures: erasures}, newSummer()
	if err := s.Put(ctx, name, func(w io.Writer) error {
		return fill(io.MultiWriter(w, sum), func(shard uint32) { m.Holed = append(m.Holed, shard) })
	}); err != nil {
		return m, err
	}
	m.Bytes, m.SHA256 = sum.bytes, sum.String()
	return m, s.writeJSON(ctx, Stored{Name: name}.manifestName(), m)
}

// matches reads a backup back. That is all that can be checked without its key.
func (s Shelf) matches(ctx context.Context, name string, m manifest) (bool, error) {
	file, err := s.Open(ctx, name)
	if err != nil {
		return false, err
	}
	defer file.Close()
	sum := newSummer()
	_, err = io.Copy(sum, file)
	return sum.String() == m.SHA256, err
}

type summer struct {
	hash  hash.Hash
	bytes int64
}

func newSummer() *summer { return &summer{hash: sha256.New()} }

func (s *summer) Write(p []byte) (int, error) {
	s.bytes += int64(len(p))
	return s.hash.Write(p)
}

func (s *summer) String() string { return hex.EncodeToString(s.hash.Sum(nil)) }

// erasureName is the same each time that a node offers a record.
func erasureName(record []byte) string {
	sum := sha256.Sum256(record)
	return hex.EncodeToString(sum[:12]) + erasureSuffix
}
