package client

import (
	"cmp"
	"context"
	"crypto/x509"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// A node that has been removed or revoked still holds a valid certificate. Only
// the other nodes can say so, and a client therefore asks a second node before
// it first relies on one, and again from time to time.
const (
	// secondOpinionWait bounds the delay where no second node answers.
	secondOpinionWait = time.Second
	// A station is also told of each change by its own node.
	stationAsksEvery = 5 * time.Minute
	clientAsksEvery  = 10 * time.Second
)

func certificateOf(info credentials.AuthInfo) *x509.Certificate {
	return info.(credentials.TLSInfo).State.PeerCertificates[0]
}

// asking marks the context of a call that only hears what a node has to say.
type asking struct{}

// barrier stops each call to a barred node, after its connection is chosen and
// before anything is sent.
type barrier struct{ credential *Credential }

func (barrier) RequireTransportSecurity() bool { return true }

func (b barrier) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	call, _ := credentials.RequestInfoFromContext(ctx)
	if err := b.credential.Trusts(certificateOf(call.AuthInfo)); err != nil && ctx.Value(asking{}) == nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return nil, nil
}

// hear takes a node's word. given are the servers that the caller chose in place of the credential's, and listed those that the node names.
func hear(credential *Credential, node *x509.Certificate, barred []*api.Revocation, given, listed []string) {
	if len(given) > 0 {
		credential.Visit(slices.Concat(given, listed), barred)
	}
	credential.Hear(node, barred)
}

// opinion is a node's answer on who is in the cluster.
type opinion struct {
	from     *x509.Certificate
	topology *api.Topology
}

// ask returns the zero opinion if a node gives none.
func (c *Client) ask(server string) (answer opinion) {
	_ = c.on(c.ctx, server, func(ctx context.Context, ch *channel) error {
		ctx, cancel := context.WithTimeout(context.WithValue(ctx, asking{}, true), handshakeTimeout)
		defer cancel()
		var node peer.Peer
		t, err := api.NewFeedClient(ch).GetTopology(ctx, &api.GetTopologyRequest{}, grpc.Peer(&node))
		c.hearing.Lock()
		defer c.hearing.Unlock()
		if err == nil && c.ctx.Err() == nil {
			answer = opinion{certificateOf(node.AuthInfo), t}
			hear(c.credential, answer.from, topology.Barred(t), c.options.Servers, topology.Addresses(t))
			ch.node.Store(answer.from)
			ch.opined.Store(new(time.Now()))
		}
		return err
	})
	return answer
}

// consult asks all nodes at once, and returns when two have answered. It does
// nothing if that was done lately.
func (c *Client) consult() {
	c.consulting.Lock()
	defer c.consulting.Unlock()
	if time.Since(c.consulted) < clientAsksEvery {
		return
	}
	var heard []opinion
	if c.consulted.IsZero() { // the first call goes to the credential's addresses
		go c.keepConsulting()
	} else {
		defer func() { c.followNodes(heard) }()
	}
	defer func() { c.consulted = time.Now() }()
	servers := c.known()
	answers := make(chan opinion, len(servers))
	for _, server := range servers {
		go func() { answers <- c.ask(server) }()
	}
	timeout := time.After(secondOpinionWait)
	for left := len(servers); left > 0 && len(heard) < 2; left-- {
		select {
		case answer := <-answers:
			if answer.from != nil {
				heard = append(heard, answer)
			}
		case <-timeout:
			return
		}
	}
}

// followNodes keeps even an idle client in touch with a cluster whose nodes are replaced.
// If it has missed that, its renewed credential names the new ones.
func (c *Client) followNodes(heard []opinion) {
	heard = slices.DeleteFunc(heard, func(o opinion) bool { return c.credential.Trusts(o.from) != nil })
	for _, answer := range heard {
		c.learn(answer.topology)
	}
	if len(heard) >= 2 || len(c.options.Servers) > 0 {
		return
	}
	known := c.known()
	for _, server := range c.credential.Servers() {
		if !slices.Contains(known, server) {
			go c.survey(server)
		}
	}
}

// corroborated reports whether two nodes that are not barred have lately given their opinions.
func (c *Client) corroborated() bool {
	c.mu.Lock()
	channels := slices.Collect(maps.Values(c.channels))
	c.mu.Unlock()
	nodes := map[string]bool{}
	for _, ch := range channels {
		if at := ch.opined.Load(); at != nil && time.Since(*at) < 2*clientAsksEvery && c.credential.Trusts(ch.node.Load()) == nil {
			nodes[ch.node.Load().Subject.CommonName] = true
		}
	}
	return len(nodes) >= 2
}

// carriesKeys reports whether a request may hold meters' keys.
func carriesKeys(method string, request api.Message) bool {
	hasKeys := func(m *api.Meter) bool { return len(m.GetNwkSKey())+len(m.GetAppSKey()) > 0 }
	switch r := request.(type) {
	case *api.RemoveMetersRequest:
		return slices.ContainsFunc(r.Sessions, hasKeys)
	case encoded:
		if method == api.Admin_ConfigureMeters_FullMethodName { // it needs none, but its caller may have left them in
			var given api.PutMetersRequest
			return given.UnmarshalVT(r) != nil || slices.ContainsFunc(given.Meters, hasKeys)
		}
	}
	return method == api.Admin_PutMeters_FullMethodName
}

// corroborate must succeed before keys are sent. consult goes on with one node's word, and that node may
// have been removed. Nothing is stored without a second node anyway, so this looks for one beyond Options.Servers.
func (c *Client) corroborate(ctx context.Context) error {
	if c.corroborated() {
		return nil
	}
	for giveUp := time.Now().Add(c.options.Patience); ; {
		top, err := c.Topology(ctx)
		if err != nil {
			return err
		}
		servers := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.known(), topology.Addresses(top)))))
		answers := make(chan opinion, len(servers))
		for _, server := range servers {
			go func() { answers <- c.ask(server) }()
		}
		for range servers {
			select {
			case <-answers:
			case <-ctx.Done():
				return ctx.Err()
			}
			if c.corroborated() {
				return nil
			}
		}
		if time.Now().After(giveUp) {
			return refusal{status.New(codes.Unavailable, "no keys were sent, since only one node answers, and no other confirms that it is still in the cluster")}
		}
		sleep(ctx, hedgeAfter)
	}
}

// keepConsulting serves streams, which may last for days with no call.
func (c *Client) keepConsulting() {
	for sleep(c.ctx, clientAsksEvery) {
		c.consult()
	}
}

// secondOpinion hears from another node than l's, and reports whether one answered. That link becomes the standby.
func (s *Station) secondOpinion(ctx context.Context, l *link, wait time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	others := s.candidates(l.server)
	answers := make(chan bool, len(others))
	var kept atomic.Bool
	waiting := 0
	for ctx.Err() == nil {
		if len(others) > 0 && others[0] != l.server {
			server := others[0]
			s.running.Go(func() {
				other, err := s.greet(ctx, server)
				if err == nil {
					if !other.hello.Move && s.trusts(other) == nil && !kept.Swap(true) {
						other.sayStandby()
						s.mu.Lock()
						s.standBy(other)
						s.mu.Unlock()
					} else {
						other.hangUp(errRetired)
					}
				}
				answers <- err == nil
			})
			others, waiting = others[1:], waiting+1
		}
		if waiting == 0 {
			break
		}
		select {
		case answered := <-answers:
			if answered {
				return true
			}
			waiting--
		case <-time.After(hedgeAfter):
		}
	}
	return false
}

// vet reports whether a new link may be used. Only the first waits for a second opinion.
func (s *Station) vet(ctx context.Context, l *link) bool {
	s.firstOpinion.Do(func() {
		answered := s.secondOpinion(ctx, l, secondOpinionWait)
		s.running.Go(func() { s.keepAsking(answered) })
	})
	return s.dropIfBarred(l) == nil
}

// trusts says why a node's acknowledgements would be worthless, if they would.
func (s *Station) trusts(l *link) error {
	return cmp.Or(s.credential.Trusts(l.wire.node()), s.credential.TrustsData(*cmp.Or(l.barred.Load(), &l.hello.Barred)))
}

func (s *Station) dropIfBarred(l *link) error {
	err := s.trusts(l)
	if err != nil {
		l.hangUp(err)
	}
	return err
}

// dropBarred hangs up on each node that has just been barred.
func (s *Station) dropBarred() {
	s.mu.Lock()
	links := []*link{s.link, s.standby}
	s.mu.Unlock()
	for _, l := range links {
		if l != nil {
			_ = s.dropIfBarred(l) // its reader reports the cause
		}
	}
}

func (s *Station) keepAsking(answered bool) {
	for {
		wait := stationAsksEvery
		if !answered {
			wait /= 30
		}
		s.mu.Lock()
		if s.standby == nil {
			s.wantStandby()
		}
		s.mu.Unlock()
		if !s.awaitOpinion(wait/2 + rand.N(wait/2)) {
			return
		}
		s.mu.Lock()
		l := s.link
		s.mu.Unlock()
		if l != nil {
			answered = s.secondOpinion(s.ctx, l, handshakeTimeout)
			s.dropBarred()
		}
	}
}
