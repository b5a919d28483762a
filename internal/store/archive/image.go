package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"

	"fernmoor.example/reweave/internal/store/vfs"
)

// Image is an archive at one moment. Its version is that of the state which it follows.
//
//	checkpoint: | count of runs (4) | and for each | its extent (4 x 8) | its index (4 each) |
//	snapshot:   | first batch (8) | end of the batches (8) | pages, each after its size, counted as in an extent (4) | 0 (4) |
type Image struct {
	// Wants, if it is set, says which records will ever be asked for. The others are left out of what the image merges or sends.
	Wants func(Record) bool
	// PurgeBefore is a count of batches. Save leaves in no file a value that those have replaced or deleted.
	PurgeBefore uint64
	archive     *Archive
	runs        []*run
}

const (
	// A run is merged with those after it once it has under sizeRatio times their records.
	// A larger ratio means fewer files to search, and more writing.
	sizeRatio = 4
	// pageRecords of a Set are sent at once.
	pageRecords = 1 << 15
	pageBytes   = pageRecords * RecordBytes
)

// Capture returns the present archive.
func (a *Archive) Capture() *Image { return &Image{archive: a, runs: a.current()} }

// Format returns its archive's.
func (im *Image) Format() Format { return im.archive.format }

// Save puts the batches that are in memory in a file, and writes a checkpoint. It gives up when w refuses an empty write.
func (im *Image) Save(w io.Writer) error {
	if err := im.archive.inherited.Sync(im.archive.fs); err != nil {
		return err
	}
	if im.awaitsPurge() {
		_ = im.merge(im.runs, w) // every checkpoint tries again, and Saved tells
	}
	if due := im.dueForMerging(); len(due) > 0 {
		_ = im.merge(due, w) // for want of room, or at damage: the batches then get a file each
	}
	for _, r := range im.runs {
		if r.File != 0 {
			continue
		}
		if err := im.merge([]*run{r}, w); err != nil {
			return err
		}
	}
	head := le.AppendUint32(nil, uint32(len(im.runs)))
	for _, r := range im.runs {
		head, _ = binary.Append(head, le, r.extent) // their sizes are fixed
		head, _ = binary.Append(head, le, r.index)
	}
	_, err := w.Write(head)
	return err
}

func (im *Image) awaitsPurge() bool { return len(im.runs) > 1 && im.runs[0].To < im.PurgeBefore }

// dueForMerging returns the newest runs, if some of them are in memory.
func (im *Image) dueForMerging() []*run {
	var records uint64
	for i, r := range slices.Backward(im.runs) {
		if r.File != 0 && (r.Count >= sizeRatio*records || r.damaged.Load()) {
			return im.runs[i+1:]
		}
		records += r.Count
	}
	return im.runs
}

func spanOf(runs []*run) extent {
	span := extent{From: runs[0].From, To: batchesOf(runs)}
	for _, r := range runs {
		span.From = min(span.From, r.From)
	}
	return span
}

func (im *Image) merge(runs []*run, checkpoint io.Writer) error {
	a, span, count := im.archive, spanOf(runs), 0
	span.File = a.newFile()
	fresh, err := a.write(a.fs, span, func(put func(Record) error) error {
		return im.wanted(runs)(func(r Record) error {
			count++
			if count%pageRecords == 0 {
				if _, err := checkpoint.Write(nil); err != nil {
					return err
				}
			}
			return put(r)
		})
	})
	if err != nil {
		return err
	}
	a.replace(runs, fresh)
	im.runs = replaced(im.runs, runs, fresh)
	return nil
}

// Saved deletes the files that only older checkpoints need. This one must be durable.
func (im *Image) Saved() error {
	a := im.archive
	files, err := a.list()
	if im.awaitsPurge() {
		err = errors.Join(err, fmt.Errorf("%s could not be rewritten, and still has values that were deleted", a.dir))
	}
	a.mu.Lock()
	files = slices.DeleteFunc(files, func(file uint64) bool {
		isIn := func(r *run) bool { return r.File == file }
		return file == a.mending || slices.ContainsFunc(im.runs, isIn) || slices.ContainsFunc(a.runs, isIn)
	})
	a.mu.Unlock()
	for _, file := range files {
		err = errors.Join(err, a.fs.RemoveAll(a.path(file)))
	}
	return err
}

func (a *Archive) list() (files []uint64, err error) {
	names, err := a.fs.List(a.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if file, err := strconv.ParseUint(name, 10, 64); err == nil {
			files = append(files, file)
		}
	}
	return files, err
}

// Load reads what Save wrote. A file that is missing or short is left to Mend.
func (a *Archive) Load(r io.Reader) error {
	var count uint32
	if err := binary.Read(r, le, &count); err != nil {
		return err
	}
	files, err := a.list()
	if err != nil {
		return err
	}
	var runs []*run
	for range count {
		one, err := readRun(r, a.format)
		if err != nil {
			return err
		}
		info, err := a.fs.Stat(a.path(one.File))
		if vfs.Refused(err) {
			return err
		}
		one.damaged.Store(err != nil || info.Size != one.bytes())
		runs, files = append(runs, one), append(files, one.File)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.runs, a.lastFile = runs, slices.Max(append(files, a.lastFile))
	return nil
}

func readRun(r io.Reader, f Format) (*run, error) {
	one := new(run)
	if err := binary.Read(r, le, &one.extent); err != nil {
		return nil, err
	}
	if one.File == 0 || one.Count > 1<<48 {
		return nil, ErrCorrupt
	}
	inBlock := int64(sumAt / f.unit())
	size := (int64(one.Count) + inBlock - 1) / inBlock * 4
	index, err := io.ReadAll(io.LimitReader(r, size))
	if err != nil || int64(len(index)) < size {
		return nil, errors.Join(err, ErrCorrupt)
	}
	one.index = make([]uint32, size/4)
	_, err = binary.Decode(index, le, one.index)
	return one, err
}

// Send writes a snapshot for a replica that has so many batches already.
func (im *Image) Send(w io.Writer, have uint64) error {
	lacked := slices.DeleteFunc(slices.Clone(im.runs), func(r *run) bool { return r.To <= have })
	span := extent{From: batchesOf(im.runs), To: batchesOf(im.runs)}
	if len(lacked) > 0 {
		span = spanOf(lacked)
	}
	if err := binary.Write(w, le, [2]uint64{span.From, span.To}); err != nil {
		return err
	}
	page := make([]byte, 4)
	flush := func() error {
		le.PutUint32(page, uint32((len(page)-4)/im.archive.format.unit()))
		_, err := w.Write(page)
		page = page[:4]
		return err
	}
	err := im.wanted(lacked)(func(r Record) error {
		if len(page)-4+len(r) > pageBytes {
			if err := flush(); err != nil {
				return err
			}
		}
		page = append(page, r...)
		return nil
	})
	if err == nil && len(page) > 4 {
		err = flush()
	}
	if err != nil {
		return err
	}
	return flush()
}

// Receive reads what Send wrote. Until install is called, the archive is as it was.
func (a *Archive) Receive(r io.Reader) (install func(), err error) {
	var span [2]uint64
	if err := binary.Read(r, le, &span); err != nil {
		return nil, err
	}
	from, to, own := span[0], span[1], a.Batches()
	if from > own || to < own {
		return nil, ErrBehind
	}
	if from == to {
		_, err := readPage(r, a.format)
		return func() {}, err
	}
	fresh, err := a.write(a.fs, extent{From: from, To: to, File: a.newFile()}, a.paged(func(Record) ([]byte, error) { return readPage(r, a.format) }))
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.runs = append(slices.DeleteFunc(slices.Clone(a.runs), func(r *run) bool { return r.From >= from }), fresh)
	}, err
}

func readPage(r io.Reader, f Format) ([]byte, error) {
	var count uint32
	if err := binary.Read(r, le, &count); err != nil {
		return nil, err
	}
	if count > uint32(pageBytes/f.unit()) {
		return nil, ErrCorrupt
	}
	page := make([]byte, int(count)*f.unit())
	_, err := io.ReadFull(r, page)
	return page, err
}

// paged gives the records of pages, up to an empty one.
func (a *Archive) paged(next Fetch) source {
	return func(put func(Record) error) error {
		for last := Record(nil); ; {
			page, err := next(last)
			if err != nil || len(page) == 0 {
				return err
			}
			left := len(page)
			for last = range a.format.Records(page) {
				left -= len(last)
				if err := put(last); err != nil {
					return err
				}
			}
			if left > 0 {
				return ErrCorrupt
			}
		}
	}
}
