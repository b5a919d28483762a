package hosted

import (
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// metadataService keeps the topology. Each entry, and the whole state, is
//
//	| version (1) | api.Topology |
//
// and replaces the last. The state is empty until the first change, since every
// node is born with the first topology.
type metadataService struct {
	*Group
	state []byte

	queue    []routing.Request
	proposed bool // for queue[0]
	noting   bool // a new era is proposed, which nobody asked for
}

const metadataVersion = 1

func (m *metadataService) serve(r routing.Request) {
	if len(m.queue) >= 1024 {
		r.Decline()
		return
	}
	m.queue = append(m.queue, r)
}

// flush makes one change at a time, each from the result of the last.
func (m *metadataService) flush() bool {
	for len(m.queue) > 0 && !m.proposed && !m.noting {
		now := m.env.Layout.Get()
		switch next, err := topology.Next(now, m.queue[0].Body); {
		case err != nil:
			m.answer(&commandpb.Result{Code: uint32(codes.FailedPrecondition), Error: err.Error()})
		case next == now:
			m.answer(&commandpb.Result{Topology: now})
		default:
			m.proposed = m.propose(next)
			return true
		}
	}
	if now := m.env.Layout.Get(); !m.proposed && !m.noting {
		if next := m.env.withNewestEra(now); next != now {
			m.noting = m.propose(next)
		}
	}
	return len(m.queue) > 0
}

func (m *metadataService) propose(next *api.Topology) bool {
	if m.Replica.Status().Lineage > 0 { // no leader knows whether the version has jumped since the loss
		next.Version = topology.Overruling(next.Version, m.env.Process.Wall())
	}
	return m.Replica.Propose(append([]byte{metadataVersion}, commandpb.Encode(next)...))
}

func (m *metadataService) answer(result *commandpb.Result) {
	m.queue[0].Reply(commandpb.Encode(result))
	m.queue, m.proposed = m.queue[1:], false
}

func (m *metadataService) Apply(entry []byte) {
	top, err := parseMetadata(entry)
	if err != nil {
		panic(fmt.Sprintf("metadata group: %v", err))
	}
	m.state = append([]byte(nil), entry...)
	m.env.Layout.Adopt(top)
	m.noting = false
	if m.proposed {
		m.answer(&commandpb.Result{Topology: top})
	}
}

func parseMetadata(data []byte) (*api.Topology, error) {
	top := &api.Topology{}
	switch {
	case len(data) == 0:
		return top, nil
	case data[0] != metadataVersion:
		return nil, fmt.Errorf("%w: the topology has format version %d, and this release reads %d", errors.ErrUnsupported, data[0], metadataVersion)
	}
	return top, top.UnmarshalVT(data[1:])
}

func (m *metadataService) Lead() { m.lead() }

func (m *metadataService) Follow() {
	m.follow()
	for _, r := range m.queue {
		r.Decline()
	}
	m.queue, m.proposed, m.noting = nil, false, false
}

func (m *metadataService) Capture() replica.Image { return metadataImage(m.state) }
func (m *metadataService) Have() []byte           { return nil }

func (m *metadataService) Reset() error {
	m.state = nil
	return nil
}

func (m *metadataService) Load(r io.Reader) error {
	install, err := m.Receive(r)
	if err == nil {
		install()
	}
	return err
}

func (m *metadataService) Receive(r io.Reader) (func(), error) {
	data, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	top, err := parseMetadata(data)
	return func() {
		m.state = data
		m.env.Layout.Adopt(top)
	}, err
}

type metadataImage []byte

func (im metadataImage) Save(w io.Writer) error {
	_, err := w.Write(im)
	return err
}

func (im metadataImage) Send(w io.Writer, _ []byte) error { return im.Save(w) }
func (im metadataImage) Release(bool)                     {}
