package archive

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/internal/store/vfs"
)

// values returns what a Map has under all keys below one.
func (r *replica) values(keys uint32) (map[Name]string, error) {
	values, batches := map[Name]string{}, map[Name]uint64{}
	err := r.Find(r.Batches(), keysUnder(keys, 1), func(one Record) {
		if one.Batch() >= batches[one.Name()] {
			values[one.Name()], batches[one.Name()] = string(one.Value()), one.Batch()
		}
	})
	maps.DeleteFunc(values, func(_ Name, value string) bool { return value == "" })
	return values, err
}

func (r *replica) purge() {
	image := r.Capture()
	image.PurgeBefore = r.Batches()
	r.must(vfs.Replace(r.files, checkpointPath, 0, image.Save))
	r.must(image.Saved())
}

// One replica restarts, rots, and catches up by snapshots. The other merges and purges at other moments.
func TestAMapHasJustTheLastValuesAndAPurgeLeavesNoOthersOnDisk(t *testing.T) {
	const keys = 40
	for seed := range uint64(30) {
		random, r, sound := rand.New(rand.NewPCG(seed, 0)), replicaOf(NewMap, t, seed), replicaOf(NewMap, t, 0)
		want, written := map[Name]string{}, map[string]Name{}
		var log [][]Record
		for number := range uint64(20) {
			var batch []Record
			for _, i := range random.Perm(4 * keys)[:random.IntN(1+4*keys>>random.IntN(6))] {
				name, value := Name{0: byte(i / 4), 4: byte(i % 4)}, ""
				if delete(want, name); random.IntN(3) > 0 {
					label := fmt.Sprintf("<%d of %d>", i, number)
					value = label + string(make([]byte, random.IntN(MostValueBytes-len(label)+1)>>random.IntN(8)))
					want[name], written[label] = value, name
				}
				batch = append(batch, Named(name, number, []byte(value)))
			}
			log = append(log, batch)
			sound.follow(log)
			[]func(){func() {}, sound.purge, func() { sound.must(sound.checkpoint()) }}[random.IntN(3)]()
			switch random.IntN(5) {
			case 0:
				continue
			case 1:
				r.must(r.copyFrom(sound))
			case 2:
				r.disk.Rot(dir)
				r.restart()
				if _, err := r.values(keys); err != nil {
					r.must(r.mendFrom(sound))
				}
			}
			r.follow(log)
			r.must(r.checkpoint())
			if got, err := r.values(keys); err != nil || !maps.Equal(got, want) {
				t.Fatalf("seed %d, batch %d: it has %d values, and should have %d: %v", seed, number, len(got), len(want), err)
			}
		}
		r.follow(log)
		r.purge()
		var disk []byte
		for _, path := range r.disk.Files(dir) {
			content, err := vfs.ReadFile(r.files, path)
			r.must(err)
			disk = append(disk, content...)
		}
		for label, name := range written {
			if stays := bytes.HasPrefix([]byte(want[name]), []byte(label)); stays != bytes.Contains(disk, []byte(label)) {
				t.Fatalf("seed %d: value %s should be on disk: %t", seed, label, stays)
			}
		}
	}
}

func FuzzAMapReceives(f *testing.F) {
	r := replicaOf(NewMap, f, 1)
	r.Add([]Record{Named(Name{1}, 0, []byte("one")), Named(Name{2}, 0, []byte("two"))})
	var snapshot bytes.Buffer
	r.must(r.Capture().Send(&snapshot, 0))
	f.Add(snapshot.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		r := replicaOf(NewMap, t, 1)
		if install, err := r.Receive(bytes.NewReader(data)); err == nil {
			install()
		}
		if page, err := r.Page(0, data); err != nil || len(page) > len(data) {
			t.Fatalf("it has %d bytes of records: %v", len(page), err)
		}
	})
}
