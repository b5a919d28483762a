// Package backup copies a running cluster to one encrypted file, by hand or on a schedule, and makes
// a new cluster's directories from that file. A restore holds three shards at a time in memory.
//
// The file is in the age format (age-encryption.org/v1). Inside it is
//
//	| "reweave-backup" | version (1) | a zstd stream |
//
// The stream is protobuf messages, each after its length as a varint: a backuppb.BackupHead,
// and then for each live or sealed shard in turn the control.Chunks of its snapshot, and an empty one.
// If the head says so, the control.Days of a day book follow, and an empty one.
//
// Version 1 is under a passphrase. Version 2 is a scheduled backup, under a public key. In that, a
// backuppb.KnownErasures comes before each shard's chunks, and those together are an envelope of the snapshot.
package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/backuppb"
)

const (
	magic = "reweave-backup"
	// maxMessage holds the largest topology, and a roster of 100,000 stations in a rotation.
	maxMessage = 64 << 20
)

// version is that of a file.
type version byte

const manual, scheduled version = 1, 2

var (
	errKey        = errors.New("it is encrypted to another key")
	errPassphrase = errors.New("the passphrase is wrong")
	errNotBackup  = errors.New("it is not a Reweave backup, or its start is damaged")
	errDamaged    = errors.New("it is cut short or damaged")
)

type writer struct {
	encrypted io.WriteCloser
	packed    *zstd.Encoder
}

func newWriter(file io.Writer, key age.Recipient, v version) (*writer, error) {
	encrypted, err := age.Encrypt(file, key)
	if err != nil {
		return nil, err
	}
	if _, err := encrypted.Write(append([]byte(magic), byte(v))); err != nil {
		return nil, err
	}
	// A scheduled backup's shards are compressed already, and more cores would only cost it memory.
	const mostCores = 4
	packed, err := zstd.NewWriter(encrypted, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithConcurrentBlocks(v == manual),
		zstd.WithWindowSize(1<<20), zstd.WithEncoderConcurrency(min(runtime.GOMAXPROCS(0), mostCores)))
	return &writer{encrypted, packed}, err
}

func (w *writer) write(m proto.Message) error {
	if size := proto.Size(m); size > maxMessage {
		return fmt.Errorf("a part of %d bytes is over the limit of %d, and could not be restored", size, maxMessage)
	}
	_, err := protodelim.MarshalTo(w.packed, m)
	return err
}

func (w *writer) close() error { return errors.Join(w.packed.Close(), w.encrypted.Close()) }

type reader struct {
	messages *bufio.Reader
	version  version
}

func newReader(file io.Reader, keys ...age.Identity) (*reader, error) {
	plain, err := age.Decrypt(file, keys...)
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		if _, isPassphrase := keys[0].(*age.ScryptIdentity); isPassphrase {
			return nil, errPassphrase
		}
		return nil, errKey
	} else if err != nil {
		return nil, errNotBackup // the cause would quote the file, which may be a key
	}
	var start [len(magic) + 1]byte
	switch _, err := io.ReadFull(plain, start[:]); {
	case err != nil:
		return nil, fmt.Errorf("%w (%v)", errDamaged, err) //nolint:errorlint // as in read
	case string(start[:len(magic)]) != magic:
		return nil, errNotBackup
	case version(start[len(magic)]) != manual && version(start[len(magic)]) != scheduled:
		return nil, fmt.Errorf("it has format version %d, and this release reads up to %d", start[len(magic)], scheduled)
	}
	unpacked, err := zstd.NewReader(plain, zstd.WithDecoderConcurrency(1)) // which needs no closing
	return &reader{bufio.NewReader(unpacked), version(start[len(magic)])}, err
}

func (r *reader) read(m proto.Message) error {
	if err := (protodelim.UnmarshalOptions{MaxSize: maxMessage}).UnmarshalFrom(r.messages, m); err != nil {
		return fmt.Errorf("%w (%v)", errDamaged, err) //nolint:errorlint // an EOF here must not pass for a snapshot's end
	}
	return nil
}

// end checks that the file ends here, as it was written.
func (r *reader) end() error {
	if _, err := r.messages.ReadByte(); !errors.Is(err, io.EOF) {
		return errDamaged
	}
	return nil
}

// snapshot reads the next shard's.
type snapshot struct {
	*reader
	chunk backuppb.Chunk
	ended bool
}

func (s *snapshot) Read(p []byte) (int, error) {
	if len(s.chunk.Data) == 0 && !s.ended {
		if err := s.read(&s.chunk); err != nil {
			return 0, err
		}
		s.ended = len(s.chunk.Data) == 0
	}
	if s.ended {
		return 0, io.EOF
	}
	n := copy(p, s.chunk.Data)
	s.chunk.Data = s.chunk.Data[n:]
	return n, nil
}

// CheckReplaceable keeps a slip of the hand from writing a backup over another file, such as the authority. Only decrypting
// a file tells a backup of this cluster from whatever else age has encrypted. It returns that backup's topology, or nil if there is no file.
func CheckReplaceable(path string, key age.Identity, cluster string) (*api.Topology, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	earlier, err := Open(file, key)
	switch {
	case errors.Is(err, errPassphrase):
		return nil, fmt.Errorf("%s exists and this passphrase does not open it, so it stays as it is: name another file, or move that one away", path)
	case err != nil:
		return nil, fmt.Errorf("%s exists and is not a backup that can be read, so it stays as it is", path)
	case earlier.Authority.Cluster() != cluster:
		return nil, fmt.Errorf("%s is a backup of another cluster, so it stays as it is", path)
	}
	return earlier.Topology, nil
}
