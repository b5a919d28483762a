package layout

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/topology"
	"fernmoor.example/reweave/internal/loop"
	"fernmoor.example/reweave/internal/store/protofile"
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
	err := protofile.Write(l.cfg.FS, l.namePath(), nameVersion, &api.History{Name: name})
	if err == nil {
		l.savedName = name
	}
	return err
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
		own.Name = earliestHistory(top, l.cfg.Node)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	later := top.Histories[1+slices.IndexFunc(top.Histories, func(h *api.History) bool { return h.Name == own.Name }):]
	if len(replicas) > 0 && (!top.Descends(own.Name) || !topology.SurvivedAll(l.cfg.Node, later)) {
		if corrupt {
			return fmt.Errorf("%s is corrupt, so this node cannot tell whether its data is from before its cluster accepted a loss. %s", l.namePath(), l.startEmpty())
		}
		return l.errGivenUp()
	}
	return l.save(top)
}

// earliestHistory returns the name of the first that a node's data can be of, or 0. A restore has no survivors, and makes all its nodes anew.
func earliestHistory(top *api.Topology, node uint32) uint64 {
	for _, h := range slices.Backward(top.Histories) {
		if len(h.Survivors) == 0 && topology.Find(top, node).GetState() != api.NodeState_NODE_STATE_REMOVED {
			return h.Name
		}
	}
	return 0
}
