// Package place keeps files in a directory or an S3 bucket.
package place

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"
)

// Place is a flat set of files. It is safe for concurrent use.
type Place interface {
	// Put replaces a file in one step, once fill has succeeded. The file is then durable.
	Put(ctx context.Context, name string, fill func(io.Writer) error) error
	// Open fails with fs.ErrNotExist if there is no such file. Its caller may pause for as long as it likes between reads.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	List(ctx context.Context) ([]File, error)
	Remove(ctx context.Context, name string) error
	// Tidy removes what is left of some Puts that have not ended. A bucket gives only their names, and a directory only their times.
	Tidy(ctx context.Context, abandoned func(File) bool) error
	String() string
}

// File describes one.
type File struct {
	Name    string
	Bytes   int64
	Written time.Time
}

// IsURL tells a bucket's address from a path.
func IsURL(address string) bool { return strings.Contains(address, "://") }

// At returns the place with an address: a directory's path, or https://HOST/BUCKET/PREFIX.
func At(address string) (Place, error) {
	if address == "" {
		return nil, errors.New("name a directory, or a bucket as https://HOST/BUCKET")
	} else if IsURL(address) {
		return bucketAt(address)
	}
	return directory(address), nil
}

// Write is Put for a small file.
func Write(ctx context.Context, p Place, name string, content []byte) error {
	return p.Put(ctx, name, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

// Read returns a small file.
func Read(ctx context.Context, p Place, name string) ([]byte, error) {
	file, err := p.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}
