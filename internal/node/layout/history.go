package layout

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/store/protofile"
	"fernmoor.example/reweave/internal/store/vfs"
)

// ErrGivenUp stops a node whose cluster has gone on without its data. Nothing of that is stored,
// and nothing is deleted: the disk may have the last copy of some readings, and the survivors may yet be lost.
var ErrGivenUp = errors.New("this node was given up when its cluster accepted a loss or was restored")

func (l *Layout) errGivenUp() error {
	return fmt.Errorf("%w, and cannot serve with the data that it has. %s", ErrGivenUp, l.startEmpty())
}

func (l *Layout) startEmpty() string {
	return fmt.Sprintf("Move %s aside, and start the node with an empty data directory. "+
		"Keep the old one while you may need the readings that were lost, and then erase it, since it holds meters' keys", l.cfg.Dir)
}

// Failure says why the node must stop, if it must.
func (l *Layout) Failure() error {
	if l.givenUp.Load() {
		return l.errGivenUp()
	}
	return topology.CheckLevel(l.Get().Level)
}

// Meet takes the histories of a node that is not in this one's, but comes from the same restore.
func (l *Layout) Meet(histories []*api.History) {
	l.Adopt(topology.WithHistories(l.Get(), histories))
}

// Enter returns once the last of some histories is this node's, on its disk too.
func (l *Layout) Enter(histories []*api.History) error {
	loop.Await(l.cfg.Process, l.writing)
	defer l.writing.Release()
	now := l.Get()
	if kinship := topology.Relate(now, l.cfg.Node, histories); kinship != topology.Same && kinship != topology.Survived {
		return errors.New("it has entered another history meanwhile")
	}
	next := topology.WithHistories(now, histories)
	if err := l.save(next); err != nil {
		return err
	}
	l.Adopt(next)
	return nil
}

// merge returns what a node makes of its own topology and another: the newer of the two, in the later history.
func (l *Layout) merge(own, other *api.Topology) *api.Topology {
	if own == nil {
		return other
	}
	histories := own.Histories
	switch topology.Relate(own, l.cfg.Node, other.Histories) {
	case topology.GivenUp:
		l.givenUp.Store(true)
		return own
	case topology.Unrelated:
		return own
	case topology.Survived:
		histories = other.Histories
	case topology.Same, topology.Earlier:
	}
	if other.Version > own.Version {
		own = other
	}
	return topology.WithHistories(own, histories)
}

// The name of the data's history has a file of its own too, so that a node which has lost its topology does not pass for an empty one.
const nameVersion = 1

func (l *Layout) namePath() string { return filepath.Join(l.cfg.Dir, "history") }

func (l *Layout) saveName(name uint64) error {
	if name == l.savedName {
		return nil
	}
	err := errors.Join(protofile.Write(l.cfg.FS, l.namePath(), nameVersion, &api.History{Name: name}), l.saveLabel(name))
	if err == nil {
		l.savedName = name
	}
	return err
}

// A label is a file whose own name has the history's, so that it outlasts damage to what is in every file.
// Nothing else then tells a restored node's data from a rehearsal's, which has the same ids and could overrule it.
const labelPrefix = "history-"

func (l *Layout) labels() ([]string, error) {
	files, err := l.cfg.FS.List(l.cfg.Dir)
	return slices.DeleteFunc(files, func(file string) bool { return !strings.HasPrefix(file, labelPrefix) }), err
}

func (l *Layout) saveLabel(name uint64) error {
	earlier, err := l.labels()
	for _, file := range earlier {
		err = errors.Join(err, l.cfg.FS.RemoveAll(filepath.Join(l.cfg.Dir, file)))
	}
	if err != nil {
		return err
	}
	return vfs.WriteFile(l.cfg.FS, filepath.Join(l.cfg.Dir, labelPrefix+strconv.FormatUint(name, 16)), []byte("Only this file's name is read.\n"))
}

// labelledName returns 0 unless there is exactly one label, which release 0.6 did not write.
func (l *Layout) labelledName() (uint64, error) {
	labels, err := l.labels()
	if len(labels) != 1 {
		return 0, err
	}
	name, malformed := strconv.ParseUint(strings.TrimPrefix(labels[0], labelPrefix), 16, 64)
	if malformed != nil {
		name = 0
	}
	return name, err
}

// join stores a topology that other nodes have given, before the node can have any data of its history.
func (l *Layout) join(top *api.Topology) error {
	if top.History() == 0 {
		return nil
	}
	replicas, err := l.cfg.FS.List(l.cfg.LogDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var own api.History
	err = protofile.Read(l.cfg.FS, l.namePath(), nameVersion, &own)
	corrupt := errors.Is(err, protofile.ErrCorrupt)
	if corrupt {
		own.Name, err = l.labelledName()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	later := top.Histories[1+slices.IndexFunc(top.Histories, func(h *api.History) bool { return h.Name == own.Name }):]
	if len(replicas) > 0 && (!top.Descends(own.Name) || !topology.SurvivedAll(l.cfg.Node, later)) {
		if corrupt && own.Name == 0 {
			return fmt.Errorf("%s is corrupt, so this node cannot tell whether its data is from before its cluster accepted a loss or was restored. %s", l.namePath(), l.startEmpty())
		}
		return l.errGivenUp()
	}
	return l.save(top)
}
