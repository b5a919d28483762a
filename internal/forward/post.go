package forward

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// Post is a forwarder's standing among the others of its name.
type Post struct {
	mu   sync.Mutex
	said *api.Forwarder // never changed in place
}

// NewPost returns that of a process which has just started.
func NewPost(name string, share client.Share, standby bool) *Post {
	host, _ := os.Hostname() // it is only a label
	return &Post{said: &api.Forwarder{
		Name: name, Id: rand.Uint64(), Process: fmt.Sprintf("%s[%d]", host, os.Getpid()),
		ShareIndex: uint32(share.Index), ShareCount: uint32(share.Count), Standby: standby, Waiting: standby,
	}}
}

func (p *Post) get() *api.Forwarder {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.said
}

func (p *Post) set(change func(*api.Forwarder)) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.said = proto.CloneOf(p.said)
	change(p.said)
}

// begin says that the forwarder has reached its target, under a number from Register.
func (p *Post) begin(holder uint64) { p.set(func(f *api.Forwarder) { f.Holder = holder }) }

// vacate says that a stopping forwarder has given back all that it held.
func (p *Post) vacate() {
	p.set(func(f *api.Forwarder) { f.Holder, f.Waiting, f.Standby = 0, true, false })
}

// company is a forwarder's view of the others, and has the rules of who forwards. Those only choose who tries:
// holder numbers and the stores' transactions keep the readings right, even if two forwarders try at once.
//
// Turns come to an end, because a standby displaces a forwarder only if that leaves more shards served than before.
type company struct {
	self     *api.Forwarder
	others   []*api.Forwarder
	families int // how many shards the cluster began with
}

func (c company) familiesOf(f *api.Forwarder) []uint32 {
	return client.Share{Index: int(f.ShareIndex), Count: int(f.ShareCount)}.Of(c.families)
}

// rivals are those whose shares overlap this forwarder's.
func (c company) rivals() []*api.Forwarder {
	own := c.familiesOf(c.self)
	return slices.DeleteFunc(slices.Clone(c.others), func(f *api.Forwarder) bool {
		return !slices.ContainsFunc(c.familiesOf(f), func(family uint32) bool { return slices.Contains(own, family) })
	})
}

// vacancy reports whether a standby is needed, and whether it would displace a running forwarder. For that it must first reach its target.
func (c company) vacancy() (vacant, displaces bool) {
	own, served := c.familiesOf(c.self), map[uint32]bool{}
	for _, rival := range c.rivals() {
		if displaces = displaces || !rival.Waiting; rival.Waiting || rival.Problem != "" {
			continue
		}
		for _, family := range c.familiesOf(rival) {
			if served[family] = true; !slices.Contains(own, family) {
				return false, false // a forwarder that loses one shard gives up all
			}
		}
	}
	return len(served) < len(own), displaces
}

// ahead counts the standbys that get their chance first. Those that reach their targets come before the rest.
func (c company) ahead() int {
	first := map[uint64]bool{}
	for _, rival := range c.rivals() {
		precedes := rival.Id < c.self.Id
		if well := rival.Problem == ""; well != (c.self.Problem == "") {
			precedes = well
		}
		if rival.Waiting && rival.Standby && precedes {
			first[rival.Id] = true
		}
	}
	return len(first)
}

// replaced reports whether a running forwarder must give way. Between two that are no standbys, their target decides.
func (c company) replaced() bool {
	return slices.ContainsFunc(c.rivals(), func(rival *api.Forwarder) bool {
		switch {
		case rival.Holder == 0, !rival.Standby && !c.self.Standby:
			return false
		case c.self.Holder == 0: // it has yet to reach its target
			return c.self.Standby && c.self.Problem != "" && rival.Problem == ""
		}
		return rival.Holder > c.self.Holder
	})
}

func (c company) hasStandby() bool {
	return slices.ContainsFunc(c.rivals(), (*api.Forwarder).GetStandby)
}
