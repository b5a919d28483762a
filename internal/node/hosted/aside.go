package hosted

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/store/vfs"
)

// An accepted loss leaves two kinds of data that no command reaches, not even an erasure: the snapshots of overruled replicas,
// and strays, which are the children of an undone split. Either may be the only copy of lost readings, so only the operator deletes them.

// These words mark the alerts about that data. Commands of other releases look for them.
const (
	setAsideWords = "Accepting loss overruled"
	strayWords    = "a split that an accepted loss undid"
)

// EscapesErasure reports whether a node's alert tells of data that no erasure reaches.
func EscapesErasure(alert string) bool {
	return strings.HasPrefix(alert, setAsideWords) || strings.Contains(alert, strayWords)
}

func (env *env) asideDir() string { return filepath.Join(LogDir(env.Dir), "set-aside") }

func (env *env) discardAdvice() string {
	return fmt.Sprintf("Once you no longer need that data, run `reweave cluster discard %d`.", env.ID)
}

// SetAsideNotice tells of the replicas that accepting loss has overruled on this node.
func SetAsideNotice(set *Set) (alerts []string) {
	if waiting := set.env.Host.Overruled(); waiting > 0 {
		alerts = append(alerts, fmt.Sprintf(setAsideWords+" %d of its replicas, which are rebuilt only once it has saved their data, with meters' keys and perhaps lost readings. "+
			"If this lasts, make room on its disk. %s", waiting, set.env.discardAdvice()))
	}
	dir := set.env.asideDir()
	names, _ := set.env.FS.List(dir) // there is seldom such a directory
	var files, bytes int64
	for _, name := range names {
		if info, err := set.env.FS.Stat(filepath.Join(dir, name)); err == nil {
			files, bytes = files+1, bytes+info.Size
		}
	}
	if files == 0 {
		return alerts
	}
	return append(alerts, fmt.Sprintf(setAsideWords+" %d of its replicas. Their data, %d MB with meters' keys and perhaps lost readings, "+
		"is in %s. %s", files, (bytes+1<<20-1)>>20, dir, set.env.discardAdvice()))
}

// strays returns the shards that neither the topology nor a parent on this node names.
func strays(set *Set) (numbers []int) {
	var claimed []uint32 // by their parents, so the topology may yet take them in
	groups := topology.Groups(set.env.Layout.Get())
	for _, s := range set.Shards() { // parents come first
		if s.number < len(groups) && !topology.Unused(groups[s.number]) || slices.Contains(claimed, uint32(s.number)) {
			claimed = append(claimed, s.Children()...)
		} else {
			numbers = append(numbers, s.number)
		}
	}
	return numbers
}

func strayAlerts(set *Set) []string {
	numbers := strays(set)
	if numbers == nil {
		return nil
	}
	return []string{fmt.Sprintf("It has the shards %v of "+strayWords+". They hold meters' keys and perhaps lost readings, and no erasure reaches them. %s",
		numbers, set.env.discardAdvice())}
}

// strayMark and a stray's number name an empty file among the snapshots. It is written before the stray is
// dropped from the log, so that the alert outlasts a crash which leaves the stray's other files behind.
const strayMark = "stray-"

// ErrStraysKept ends DiscardSnapshots on a node that has shards which may be strays.
var ErrStraysKept = errors.New("its snapshots are deleted, but not the shards of an undone split, since only a node that is ready can tell those from true ones")

// DiscardSnapshots deletes only the overruled replicas' data, also where that has yet to be saved. It is safe on any node.
func DiscardSnapshots(set *Set) error {
	err := discardFiles(set)
	if err == nil && strays(set) != nil {
		return ErrStraysKept
	}
	return err
}

// DiscardSetAside deletes both kinds of data. The node's topology must be up to date, or a true child may seem to be a stray.
func DiscardSetAside(set *Set) error {
	env, dir := set.env, set.env.asideDir()
	if err := vfs.MakeDir(env.FS, dir); err != nil {
		return err
	}
	for _, number := range slices.Backward(strays(set)) { // a child may depend on its parent
		err := vfs.WriteFile(env.FS, filepath.Join(dir, strayMark+strconv.Itoa(number)), nil)
		if h := set.Get(number); err == nil && h != nil {
			err = set.drop(h)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", number, err)
		}
	}
	return discardFiles(set)
}

// discardFiles deletes the snapshots, and what is left of the strays that have been dropped.
func discardFiles(set *Set) error {
	env, dir := set.env, set.env.asideDir()
	env.Host.WaiveSetAside()
	names, err := env.FS.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		digits, marks := strings.CutPrefix(name, strayMark)
		number, err := strconv.Atoi(digits)
		if marks && err == nil && set.Get(number) == nil && !slices.Contains(env.Host.Stored(), replica.GroupID(number)) {
			if err := env.removeFiles(number); err != nil {
				return err
			}
		}
	}
	if err := env.FS.RemoveAll(dir); err != nil {
		return err
	}
	return vfs.Sync(env.FS, filepath.Dir(dir))
}
