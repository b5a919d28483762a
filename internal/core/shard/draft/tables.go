package draft

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"fernmoor.example/reweave/internal/core/shard/codec"
)

// errOtherRows is for the builds soon after that commit, which had its head and wider rows.
var errOtherRows = fmt.Errorf("%w: a shard's tables are from a build between commit 6699bf9 and release 0.3, which alone can read them", errors.ErrUnsupported)

// upgradeTables reads as far as the last table that differs.
func upgradeTables(r io.Reader, digestsEach int) io.Reader {
	sessions := &table{from: r, width: 82, added: 5}
	return io.MultiReader(
		sessions,
		&table{from: r, width: 16, edit: renumberDivider},
		&table{from: r, width: 32}, // gaps
		&table{from: r, width: 2 * digestsEach, edit: func(digests []byte) { clear(digests) }, beside: sessions},
		&table{from: r, width: 18},           // tombstones
		&table{from: r, width: 56, added: 8}, // the accounts of device types
		&table{from: r, width: 56, added: 8}, // and of stations
	)
}

// renumberDivider leaves a row of all zeros, which is free.
func renumberDivider(listing []byte) {
	if le.Uint64(listing) != 0 && le.Uint64(listing[8:]) == 0 {
		le.PutUint32(listing[12:], 1)
	}
}

// table converts a count (4) and that many rows, as they are read.
type table struct {
	from   io.Reader
	width  int
	added  int              // zeros after each row
	edit   func(row []byte) // may be nil
	beside *table           // an earlier one that must have as many rows, or nil

	counted    bool
	rows, done uint32
	ready      bytes.Buffer
}

func (t *table) Read(p []byte) (int, error) {
	var err error
	switch {
	case !t.counted:
		err = t.takeCount()
	case t.ready.Len() == 0 && t.done < t.rows:
		err = t.takeRow()
	}
	if err != nil {
		return 0, err
	}
	return t.ready.Read(p)
}

func (t *table) takeCount() error {
	if err := t.take(4); err != nil {
		return err
	}
	t.rows, t.counted = le.Uint32(t.ready.Bytes()), true
	if t.beside != nil && t.rows != t.beside.rows {
		return errOtherRows
	}
	return nil
}

func (t *table) takeRow() error {
	if err := t.take(t.width); err != nil {
		return err
	}
	if t.edit != nil {
		t.edit(t.ready.Bytes())
	}
	t.ready.Write(codec.Zeros(t.added))
	t.done++
	return nil
}

// take never gives io.EOF, which would pass for the table's end.
func (t *table) take(n int) error {
	_, err := io.CopyN(&t.ready, t.from, int64(n))
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
