package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"filippo.io/age"

	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/ops/backup/place"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/envelope"
)

// Choice says which of a shelf's backups to use.
type Choice struct {
	Keys []age.Identity
	// Name, if set, allows only that one.
	Name string
	// PassedOver is told of each that is damaged.
	PassedOver func(name string, why error)
}

// WithNewest calls use, which must leave nothing behind if it fails, on the newest backup. If that proves
// damaged it takes the next. Any other failure may pass, and is no reason to lose more readings with an older one.
func (s Shelf) WithNewest(ctx context.Context, choice Choice, use func(name string, b *Backup) error) error {
	contents, err := s.Contents(ctx)
	if err != nil {
		return err
	}
	backups := slices.DeleteFunc(contents.Backups, func(b Stored) bool { return choice.Name != "" && b.Name != choice.Name })
	if len(backups) == 0 && choice.Name != "" {
		return fmt.Errorf("it has no backup %s: see 'reweave backups list'", choice.Name)
	}
	erasures := &erasureRecords{s, choice.Keys, contents.erasureNames(), map[string]*backuppb.ErasureRecord{}}
	for i, stored := range backups {
		file, err := s.Open(ctx, stored.Name)
		if err != nil {
			return err
		}
		fetched := &watchedReader{from: file}
		b, err := s.open(ctx, fetched, choice.Keys)
		if err == nil {
			b.erasures, b.Notes = erasures, shelfNotes{s}
			err = use(stored.Name, b)
		}
		switch file.Close(); {
		case err == nil:
			return nil
		case fetched.err != nil:
			return fmt.Errorf("%s cannot be read: %w", stored.Name, fetched.err)
		case errors.Is(err, errDamaged) || errors.Is(err, errNotBackup) || errors.Is(err, errKey) && s.fails(ctx, stored):
			choice.PassedOver(stored.Name, err)
		case errors.Is(err, errWitnessBehind) && i+1 < len(backups): // a table that is out of use must not choose an old backup for all
			return fmt.Errorf("%s: %w. The one before is --backup %s", stored.Name, err, backups[i+1].Name)
		default:
			return fmt.Errorf("%s: %w", stored.Name, err)
		}
	}
	return errors.New("it has no good backup")
}

// fails reports whether a backup is known to differ from its manifest. Damage in its first lines looks like another key.
func (s Shelf) fails(ctx context.Context, stored Stored) bool {
	var m manifest
	if s.readJSON(ctx, stored.manifestName(), &m) != nil {
		return false
	}
	sound, err := s.matches(ctx, stored.Name, m)
	return err == nil && !sound
}

// watchedReader tells a file that cannot be fetched from one that is damaged.
type watchedReader struct {
	from io.Reader
	err  error
}

func (w *watchedReader) Read(p []byte) (int, error) {
	n, err := w.from.Read(p)
	if err != nil && err != io.EOF { //nolint:errorlint // one that is wrapped is a connection's end
		w.err = err
	}
	return n, err
}

// open gives a backup the shelf's authority if a rotation has gone on since, which the holders will have followed.
func (s Shelf) open(ctx context.Context, file io.Reader, keys []age.Identity) (*Backup, error) {
	b, _, err := openHead(file, keys...)
	if err != nil {
		return nil, err
	}
	if b.Authority, err = unseal(b.Topology.Backups.GetSealedAuthority(), keys); err != nil {
		return nil, fmt.Errorf("its authority: %w", err)
	}
	sealed, err := place.Read(ctx, s, authorityName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if latest, err := unseal(sealed, keys); err == nil && latest.Cluster() == b.Authority.Cluster() && latest.Step() > b.Authority.Step() {
		b.Authority = latest
	}
	return b, nil
}

func unseal(sealed []byte, keys []age.Identity) (*pki.Authority, error) {
	text, err := envelope.Open(sealed, keys...)
	if err != nil {
		return nil, err
	}
	return pki.ParseAuthority(text)
}
