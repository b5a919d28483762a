package feed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"fernmoor.example/reweave/internal/store/vfs"
)

// Image is a feed at one moment: the count of its sealed blocks, which never
// change, and a copy of the open one. Encoded, little-endian:
//
//	| sealed blocks (8) | open length (4) | open block |
//
// When sent, the number of the first block that follows (8), and the blocks
// from there to the last sealed one, come after it. One that is
// damaged, and that no other replica could mend, is sent as zeros.
type Image struct {
	// AwaitsRemaker has Send fail at a damaged block past the last checkpoint, which a Remaker can still mend.
	AwaitsRemaker bool

	feed   *Feed
	sealed uint64
	open   block
	// inherited is the feed's at that moment.
	inherited bool
}

// Capture returns the feed as it is now.
func (f *Feed) Capture() Image {
	f.mu.Lock()
	defer f.mu.Unlock()
	return Image{feed: f, sealed: f.sealed, open: slices.Clone(f.open.block), inherited: f.inherited}
}

// awaitWritten returns once the first `blocks` blocks are in their files.
func (f *Feed) awaitWritten(blocks uint64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.wanted = max(f.wanted, blocks)
	for f.startWriter(); f.written < blocks; {
		switch {
		case f.writeErr != nil:
			return f.writeErr
		case !f.writing:
			return ErrClosed
		}
		f.changed.Wait(f.Process, &f.mu)
	}
	return nil
}

func (im Image) encode(w io.Writer) error {
	if err := im.feed.awaitWritten(im.sealed); err != nil {
		return err
	}
	_, err := w.Write(im.head())
	return err
}

func (im Image) head() []byte {
	buf := binary.LittleEndian.AppendUint64(nil, im.sealed)
	return append(binary.LittleEndian.AppendUint32(buf, uint32(len(im.open))), im.open...)
}

func decodeImage(r io.Reader) (sealed uint64, open block, err error) {
	var head struct {
		Sealed uint64
		Open   uint32
	}
	if err := binary.Read(r, binary.LittleEndian, &head); err != nil {
		return 0, nil, err
	}
	if head.Open < headerBytes || head.Open > blockBytes {
		return 0, nil, fmt.Errorf("%w: an open block of %d bytes", ErrCorrupt, head.Open)
	}
	open = vfs.Buffer(blockBytes)[:head.Open]
	if _, err := io.ReadFull(r, open); err != nil {
		return 0, nil, err
	}
	rest := open[headerBytes:]
	for range open.count() {
		if len(rest) < 2 || len(rest) < 2+int(binary.LittleEndian.Uint16(rest)) {
			return 0, nil, fmt.Errorf("%w: a record overruns the open block", ErrCorrupt)
		}
		rest = rest[2+binary.LittleEndian.Uint16(rest):]
	}
	return head.Sealed, open, nil
}

// Save syncs the feed's files, and writes what Load needs to w.
func (im Image) Save(w io.Writer) error {
	if err := im.encode(w); err != nil {
		return err
	}
	im.feed.recordDamage()
	err := im.feed.files.sync(im.sealed)
	if errors.Is(err, fs.ErrNotExist) { // damage must not keep the log from being cut
		im.feed.mu.Lock()
		defer im.feed.mu.Unlock()
		if im.sealed > im.feed.first { // or it has been trimmed
			im.feed.noteDamage(im.sealed - 1)
		}
		return nil
	}
	return err
}

// Saved says that what Save wrote is durable, so earlier checkpoints are not
// needed. It deletes segments that only they reached.
func (im Image) Saved() error {
	f := im.feed
	err := f.files.remove(func(start uint64) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return start < f.first && f.extending == 0
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.inherited = f.inherited && !im.inherited
	f.checkpointed = min(im.sealed, f.written) // last, lest Trim count what has just gone
	return err
}

// RemoveLeftovers deletes the segments past the feed's end, which a Receive that
// was never installed leaves behind. Nothing may be appended meanwhile.
func (f *Feed) RemoveLeftovers() error {
	sealed := f.Have()
	return f.files.remove(func(start uint64) bool { return start >= sealed })
}

// Load returns a new feed to the state that Save wrote. Files that are missing or short leave it Damaged.
func (f *Feed) Load(r io.Reader) error {
	sealed, open, err := decodeImage(r)
	if err != nil {
		return err
	}
	first, complete, err := f.files.survey(sealed)
	if err != nil {
		return err
	}
	_, err = f.FS.Stat(filepath.Join(f.files.dir, damageNote))
	if vfs.Refused(err) {
		return err
	}
	f.noted.Store(err == nil)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.checkpointed = sealed
	f.moveTo(first, sealed, open)
	if !complete || f.noted.Load() {
		f.noteDamage(first)
	}
	if first > 0 {
		f.start = startUnasked
	}
	return nil
}

// Have returns the count of blocks that Send may leave out for this feed.
func (f *Feed) Have() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.sealed
}

// Send writes the image to w for another replica, which has `have` blocks.
func (im Image) Send(w io.Writer, have uint64) error {
	if err := im.encode(w); err != nil {
		return err
	}
	f := im.feed
	defer f.HoldTrim()()
	f.mu.Lock()
	from, checkpointed := min(max(have, f.first), im.sealed), f.checkpointed
	f.mu.Unlock()
	if err := binary.Write(w, binary.LittleEndian, from); err != nil {
		return err
	}
	reader := f.copyingReader()
	for number := from; number < im.sealed; number++ {
		b, err := reader.block(number)
		awaited := im.AwaitsRemaker && number >= checkpointed
		if errors.Is(err, ErrCorrupt) && !awaited && f.resistsMending(number) { // or else the shard would be lost with it
			b, err = make(block, blockBytes), nil
		}
		if err != nil {
			return err
		}
		if _, err := w.Write(b); err != nil {
			return err
		}
	}
	return nil
}

// HoldTrim keeps every segment until release is called.
func (f *Feed) HoldTrim() (release func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sending++
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.sending--
	}
}

// Receive stores what Send wrote. The feed reads as before until install is
// called, and nothing may be appended meanwhile.
func (f *Feed) Receive(r io.Reader) (install func(), err error) {
	have := f.Have()
	if err := f.awaitWritten(have); err != nil {
		return nil, err
	}
	sealed, open, err := decodeImage(r)
	if err != nil {
		return nil, err
	}
	var from uint64
	if err := binary.Read(r, binary.LittleEndian, &from); err != nil {
		return nil, err
	}
	gap := from > have // the sender has trimmed what lies between, or lost it
	if gap && from%f.SegmentBlocks != 0 {
		return nil, errors.New("feed was trimmed past the image that was being sent")
	}
	holes, err := f.receiveBlocks(r, from, sealed)
	if err != nil {
		return nil, err
	}
	return func() {
		needed := uint64(math.MaxUint64)
		if f.Needed != nil {
			needed = f.Needed()
		}
		unexpired, short := f.sentShort(from, sealed)
		f.mu.Lock()
		defer f.mu.Unlock()
		if gap && short { // a third replica may have the rest
			needed, f.start = min(needed, unexpired), startUnasked
		}
		first := f.first
		switch {
		case gap && first < have && f.open.first() > needed: // this may be the last copy of them
			for start := have - have%f.SegmentBlocks; start < from; start += f.SegmentBlocks {
				holes = append(holes, start)
			}
		case gap:
			first = from
		}
		f.moveTo(first, sealed, open)
		for _, number := range holes {
			f.noteDamage(number)
		}
	}, nil
}

// sentShort reports whether some blocks that were received are less history than was asked for, and returns where history should begin.
func (f *Feed) sentShort(from, to uint64) (unexpired uint64, short bool) {
	if f.Retained == nil {
		return 0, false
	}
	unexpired, asked := f.Retained()
	withOneMore := f.SegmentBlocks * blockBytes
	for ; from < to; from += f.SegmentBlocks {
		size, _ := f.files.sizes.get(from)
		withOneMore += size
	}
	return unexpired, withOneMore <= asked
}

// receiveBlocks returns the numbers of those that the sender lacked. They are stored as damage.
func (f *Feed) receiveBlocks(r io.Reader, from, to uint64) (holes []uint64, err error) {
	buf := vfs.Buffer(int(f.writeBlocks()) * blockBytes)
	for from < to {
		blocks, pack := make([]block, min(to, f.packStart(from)+f.writeBlocks())-from), f.Packs()
		for i := range blocks {
			blocks[i] = buf[i*blockBytes:][:blockBytes]
			if _, err := io.ReadFull(r, blocks[i]); err != nil {
				return nil, err
			}
			if len(bytes.TrimLeft(blocks[i], "\x00")) == 0 {
				holes, pack = append(holes, from+uint64(i)), false
			} else if err := blocks[i].check(); err != nil {
				return nil, err
			}
		}
		if err := errors.Join(f.files.overwritePlain(from, blocks, pack), f.files.write(from, blocks, pack)); err != nil {
			return nil, err
		}
		from += uint64(len(blocks))
	}
	return holes, nil
}
