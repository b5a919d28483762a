package forward

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
)

// Post is a forwarder's standing among the others of its name.
type Post struct {
	mu   sync.Mutex
	said *api.Forwarder // never changed in place

	tenure tenure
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

// SetForwarding says how a forwarder to a network server stands.
func (p *Post) SetForwarding(now api.Forwarding) {
	if p.get().GetForwarding() != now {
		p.set(func(f *api.Forwarder) { f.Forwarding = now })
	}
}
