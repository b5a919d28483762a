package archive

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

const dir, checkpointPath = "/tombstones/0", "/checkpoint"

// replica is an archive with its checkpoint, which follows a log of batches.
type replica struct {
	*Archive
	t     testing.TB
	disk  *fake.Disk
	open  func(vfs.FS, string) *Archive
	files vfs.FS
}

func newReplica(t testing.TB, seed uint64) *replica { return replicaOf(New, t, seed) }

func replicaOf(open func(vfs.FS, string) *Archive, t testing.TB, seed uint64) *replica {
	r := &replica{t: t, disk: fake.New(seed), open: open}
	r.restart()
	return r
}

func (r *replica) must(err error) {
	if err != nil {
		r.t.Helper()
		r.t.Fatal(err)
	}
}

func (r *replica) restart() {
	r.files = r.disk.Mount(loop.System)
	r.must(vfs.Sync(r.files, "/"))
	r.Archive = r.open(r.files, dir)
	if checkpoint, err := vfs.ReadFile(r.files, checkpointPath); err == nil {
		r.must(r.Load(bytes.NewReader(checkpoint)))
	}
}

func (r *replica) checkpoint() error {
	image := r.Capture()
	if err := vfs.Replace(r.files, checkpointPath, 0, image.Save); err != nil {
		return err
	}
	return image.Saved()
}

func (r *replica) follow(log [][]Record) {
	for _, batch := range log[r.Batches():] {
		r.Add(slices.Clone(batch))
	}
}

func (r *replica) copyFrom(other *replica) error {
	var snapshot bytes.Buffer
	if err := other.Capture().Send(&snapshot, r.Batches()); err != nil {
		return err
	}
	install, err := r.Receive(&snapshot)
	if err == nil {
		install()
	}
	return err
}

func (r *replica) mendFrom(other *replica) error {
	return r.Mend(r.files, func(batches uint64) Fetch {
		return func(after Record) ([]byte, error) { return other.Page(batches, after) }
	})
}

// check fails unless a search for some keys finds their records of its batches, and no record that the log lacks.
func (r *replica) check(log [][]Record, keys []uint32) error {
	r.t.Helper()
	found := map[string]bool{}
	if err := r.Find(r.Batches(), keys, func(record Record) { found[string(record)] = true }); err != nil {
		return err
	}
	for number, batch := range log {
		for _, record := range batch {
			if _, sought := slices.BinarySearch(keys, record.Key()); !sought {
				continue
			}
			if !found[string(record)] && uint64(number) < r.Batches() {
				r.t.Fatalf("%x, of batch %d, was not found", record, number)
			}
			delete(found, string(record))
		}
	}
	if len(found) > 0 {
		r.t.Fatalf("found %d records that were never added, or not sought", len(found))
	}
	return nil
}

func newBatch(random *rand.Rand, size int, keys uint32) []Record {
	batch := make([]Record, size)
	for i := range batch {
		batch[i] = make(Record, RecordBytes)
		le.PutUint32(batch[i], random.Uint32N(keys))
		le.PutUint64(batch[i][10:], 1+random.Uint64())
	}
	return batch
}

func keysUnder(end, step uint32) (keys []uint32) {
	for key := uint32(0); key < end; key += step {
		keys = append(keys, key)
	}
	return keys
}

// One replica's disk loses power at any operation, fills and rots. The other is sound, and merges at other moments.
func TestNoRecordIsLostWhateverHappensToOneDisk(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, r, sound := rand.New(rand.NewPCG(seed, 0)), newReplica(t, seed), newReplica(t, 0)
			keys, rotten := []uint32{3, 100, 3000}[seed%3], false // so that a key's records span blocks, or most keys have none
			var log [][]Record
			for range 40 {
				log = append(log, newBatch(random, 1+random.IntN(400), keys))
				sound.follow(log)
				if random.IntN(2) == 0 {
					sound.must(sound.checkpoint())
				}
				left, crashed, full := random.IntN(60), false, random.IntN(4) == 0
				r.disk.Fault = func(op fake.Op, _ string) error {
					left--
					if left == 0 && !full {
						r.disk.Crash()
						crashed = true
					}
					if left <= 0 && full && op == fake.Write {
						return syscall.ENOSPC
					}
					return nil
				}
				switch random.IntN(8) {
				case 0: // it is away
				case 1, 2:
					_ = r.copyFrom(sound)
					_ = r.checkpoint()
				case 3:
					rotten = rotten || seed%2 == 0 && r.disk.Rot(dir) != ""
					r.Scrub()
				default:
					r.follow(log)
					_ = r.checkpoint()
				}
				r.disk.Fault = nil
				if crashed {
					r.restart()
				}
				sought := keysUnder(keys+1, 1+random.Uint32N(min(keys, 50)))
				for err := r.check(log, sought); err != nil || r.Damaged(); err = r.check(log, sought) {
					if !rotten || !r.Damaged() {
						t.Fatalf("with no damage done or known: %v", err)
					}
					r.must(r.mendFrom(sound))
				}
			}
			r.must(r.checkpoint())
			if used := len(r.disk.Files(dir)); used != len(r.runs) {
				t.Errorf("%d files for %d runs", used, len(r.runs))
			}
		})
	}
}

// large has several pages of records, in few files.
func large(t *testing.T) (r *replica, log [][]Record) {
	r, random := newReplica(t, 1), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		log = append(log, newBatch(random, 1000, 20_000))
		r.follow(log)
		r.must(r.checkpoint())
		if len(r.runs) > 4 {
			t.Fatalf("%d batches lie in %d files", len(log), len(r.runs))
		}
	}
	return r, log
}

func TestASnapshotHasLittleMoreThanItsReceiverLacks(t *testing.T) {
	sender, log := large(t)
	r := newReplica(t, 2)
	r.must(r.copyFrom(sender))
	r.must(r.check(log, keysUnder(20_000, 1)))
	log = append(log, newBatch(rand.New(rand.NewPCG(3, 4)), 10, 20_000))
	sender.follow(log)
	var snapshot bytes.Buffer
	r.must(sender.Capture().Send(&snapshot, r.Batches()))
	if snapshot.Len() > 20*RecordBytes {
		t.Errorf("10 records took %d bytes", snapshot.Len())
	}
	if _, err := newReplica(t, 3).Receive(&snapshot); !errors.Is(err, ErrBehind) {
		t.Errorf("an empty replica took it: %v", err)
	}
}

func TestDamageIsFoundUnaskedAndMended(t *testing.T) {
	sound, log := large(t)
	for name, damage := range map[string]func(*fake.Disk){
		"rot":     func(d *fake.Disk) { d.Rot(dir) },
		"cut":     func(d *fake.Disk) { d.Halve(d.Files(dir)[0]) },
		"deleted": func(d *fake.Disk) { d.Delete(dir) },
	} {
		r, _ := large(t)
		damage(r.disk)
		r.restart()
		for range 10 {
			r.Scrub()
		}
		if !r.Damaged() || !errors.Is(r.check(log, keysUnder(20_000, 1)), ErrCorrupt) || r.Capture().Send(io.Discard, 0) == nil {
			t.Fatalf("%s: it went unnoticed", name)
		}
		if err := r.mendFrom(newReplica(t, 2)); !errors.Is(err, ErrBehind) {
			t.Fatalf("%s: mending from an empty replica gave %v", name, err)
		}
		r.must(r.mendFrom(sound))
		r.must(r.checkpoint())
		r.restart()
		r.must(r.check(log, keysUnder(20_000, 1)))
	}
}

func TestTheFormatsAreFrozen(t *testing.T) {
	r, random := newReplica(t, 1), rand.New(rand.NewPCG(1, 2))
	r.Add(newBatch(random, 500, 100))
	r.must(r.checkpoint())
	sum := sha256.New()
	for _, path := range r.disk.Files("/") {
		content, err := vfs.ReadFile(r.files, path)
		r.must(err)
		sum.Write(content)
	}
	r.must(r.Capture().Send(sum, 0))
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "01039af80db8a9f6" {
		t.Errorf("a file, a checkpoint and a snapshot hash to %s", got)
	}
}

func FuzzLoadAndReceive(f *testing.F) {
	r := newReplica(f, 1)
	r.Add(newBatch(rand.New(rand.NewPCG(1, 2)), 3, 2))
	var checkpoint, snapshot bytes.Buffer
	r.must(errors.Join(r.Capture().Save(&checkpoint), r.Capture().Send(&snapshot, 0)))
	f.Add(checkpoint.Bytes())
	f.Add(snapshot.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if r := newReplica(t, 1); r.Load(bytes.NewReader(data)) == nil && r.Bytes() > int64(len(data))/4*blockBytes {
			t.Fatal("it has more blocks than its index")
		}
		r := newReplica(t, 1)
		if install, err := r.Receive(bytes.NewReader(data)); err == nil {
			install()
			page, err := r.Page(0, nil)
			if err != nil || len(page) > len(data) {
				t.Fatalf("it has %d bytes of records: %v", len(page), err)
			}
		}
	})
}

func TestALackOfDescriptorsIsNoDamage(t *testing.T) {
	r := newReplica(t, 1)
	r.Add([]Record{{1, RecordBytes - 1: 0}})
	r.must(r.checkpoint())
	r.disk.Fault = func(fake.Op, string) error { return syscall.EMFILE }
	if err := r.Find(1, []uint32{1}, func(Record) {}); !errors.Is(err, syscall.EMFILE) || r.Damaged() {
		t.Errorf("it gave %v, and is damaged: %t", err, r.Damaged())
	}
}
