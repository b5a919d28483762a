package record

import (
	"errors"

	"github.com/cespare/xxhash/v2"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/admit"
)

// The report of a shared agent names that agent in front of its radio details, as the reserved field 13 of api.Radio. So
// the name stays with the report wherever it is held or kept. Only a node writes it, and consumers do not get it.
const (
	agentTag   = 13<<3 | 5 // a fixed32
	agentBytes = api.MaxRadioBytes - api.MaxSharedRadioBytes
)

// Agent stands for a shared agent's name, and is 0 for a station that has a credential of its own.
type Agent uint32

// AgentNamed returns the one with that name. Two that get the same share their limits.
func AgentNamed(name string) Agent { return Agent(xxhash.Sum64String(name)) | 1<<31 }

// Sign has a report name the agent, or says why it cannot be stored.
func (a Agent) Sign(r *api.Report) error {
	switch {
	case len(r.Radio) > 0 && r.Radio[0] == agentTag:
		return errors.New("radio begins with a field that is reserved")
	case a == 0:
		return nil
	case len(r.Radio) > api.MaxSharedRadioBytes:
		return errors.New("a shared agent's radio must have at most 250 bytes")
	}
	r.Radio = append(r.Radio, make([]byte, agentBytes)...)
	copy(r.Radio[agentBytes:], r.Radio)
	le.AppendUint32(append(r.Radio[:0], agentTag), uint32(a))
	return nil
}

func (r Report) cutAgent() (_ Agent, radio []byte) {
	if radio = r.Radio(); len(radio) < agentBytes || radio[0] != agentTag {
		return 0, radio
	}
	return Agent(le.Uint32(radio[1:])), radio[agentBytes:]
}

// Payer is whom the report's failed trials are charged to: its station, or its gateway at a shared agent.
func (r Report) Payer() uint64 {
	if agent, _ := r.cutAgent(); agent != 0 {
		return admit.AtAgent(uint32(agent), r.Station())
	}
	return r.Station()
}
