package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	grpcbackoff "google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// DefaultPatience outlasts any failover, and the restart of a whole cluster.
const DefaultPatience = 30 * time.Second

// callTimeout ends a call that a live node never answers.
const callTimeout = time.Minute

var reconnect = grpc.ConnectParams{
	Backoff:           grpcbackoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
	MinConnectTimeout: handshakeTimeout,
}

// Options configures a Client. The zero value is usable.
type Options struct {
	// Servers, if set, are the only nodes that single calls go to. Feeds are
	// always read at the addresses that the topology gives.
	Servers []string
	// Patience is how long a single call is retried while no node can serve
	// it. Zero means DefaultPatience. A feed that has begun waits without end.
	Patience time.Duration
	// OnRetry, if set, is told of each failure that the client will get round.
	// It may be called from several goroutines at once.
	OnRetry func(err error)
	// OnStall, if set, is told every 10 s of each shard whose feed no node
	// serves, with a node's reason. It too may be called from several goroutines.
	OnStall func(err error)
	// WithLabels has every reading and verdict come with its meter's external id and tags, which the nodes then look up.
	WithLabels bool
}

// Client reads a cluster's feeds and administers it, as far as its credential
// allows. It keeps one connection to each node, and is safe for concurrent use.
//
// A node's refusal keeps its gRPC code, which status.Code reads from the error.
type Client struct {
	credential *Credential
	options    Options
	ctx        context.Context
	cancel     context.CancelFunc

	consulting sync.Mutex // taken before mu
	consulted  time.Time
	hearing    sync.Mutex // held while a node's word is saved

	ticket    atomic.Pointer[api.ConsumerTicket]
	ticketing chan struct{} // full while a call is taking a new one

	mu       sync.Mutex
	channels map[string]*channel
	// Suspects are tried last until they answer, which survey sees to, so that
	// a paused node costs its second of silence only once.
	suspects map[string]bool
	topology *api.Topology // the newest seen
	surveyed time.Time

	firstTurn int
	turns     map[string]int // by method
}

// New returns a client, which connects when it is first used.
func New(credential *Credential, options Options) (*Client, error) {
	if err := usable(credential, options.Servers); err != nil {
		return nil, err
	}
	options.Patience = cmp.Or(options.Patience, DefaultPatience)
	return newWithin(context.Background(), credential, options), nil
}

// newWithin returns a client that ends with ctx.
func newWithin(ctx context.Context, credential *Credential, options Options) *Client {
	c := &Client{credential: credential, options: options, channels: map[string]*channel{}, suspects: map[string]bool{}, firstTurn: rand.N(1 << 20)}
	c.turns, c.ticketing = map[string]int{}, make(chan struct{}, 1)
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

// Apart returns a client with connections of its own, whose answers do not queue behind this one's streams on a slow link. It ends with this one, or when it is closed.
func (c *Client) Apart() *Client {
	apart := newWithin(c.ctx, c.credential, c.options)
	c.mu.Lock()
	defer c.mu.Unlock()
	apart.topology = c.topology
	return apart
}

// Close ends all calls and connections.
func (c *Client) Close() {
	c.hearing.Lock() // so that nothing is written beside the credential afterwards
	defer c.hearing.Unlock()
	c.cancel()
}

// Topology returns the cluster's layout, no older than any returned before.
// The caller must not change it.
func (c *Client) Topology(ctx context.Context) (*api.Topology, error) {
	t, err := call[api.Topology](ctx, c, api.Feed_GetTopology_FullMethodName, &api.GetTopologyRequest{})
	if err != nil {
		return nil, err
	}
	return c.learn(t), nil
}

func (c *Client) learn(t *api.Topology) *api.Topology {
	c.mu.Lock()
	defer c.mu.Unlock()
	if topology.Compare(t, c.topology) >= 0 {
		c.topology = t
	}
	return c.topology
}

// call makes a single call on one node after another, until one serves it.
func call[Response any](ctx context.Context, c *Client, method string, request api.Message) (*Response, error) {
	return callNoting[Response](ctx, c, method, request, func(error) {})
}

// callNoting is call, and gives retried the error of each try that it passes over.
func callNoting[Response any](ctx context.Context, c *Client, method string, request api.Message, retried func(error)) (*Response, error) {
	giveUp := time.Now().Add(c.options.Patience)
	failures, secret := map[string]error{}, carriesKeys(method, request)
	for round := 0; ; round++ {
		c.consult()
		if secret {
			if err := c.corroborate(ctx); err != nil {
				return nil, err
			}
		}
		for _, server := range c.servers(method) {
			response, reached := new(Response), new(peer.Peer)
			err := c.on(ctx, server, func(ctx context.Context, ch *channel) error {
				ctx, cancel := context.WithTimeout(ctx, callTimeout)
				defer cancel()
				return ch.Invoke(ctx, method, request, response, grpc.Peer(reached))
			})
			if err == nil {
				return response, nil
			}
			if ctx.Err() != nil {
				return nil, errors.Join(ctx.Err(), summary(failures))
			}
			if !c.retries(err) {
				return nil, err
			}
			if reached.Addr != nil { // or else it was never sent
				retried(err)
			}
			failures[server] = err
		}
		if time.Now().After(giveUp) || allRejectTLS(failures) && !c.knowsCluster() {
			return nil, fmt.Errorf("no node could serve the call:\n%w", summary(failures))
		}
		sleep(ctx, backoff(round, 500*time.Millisecond))
	}
}

func summary(failures map[string]error) (all error) {
	for _, server := range slices.Sorted(maps.Keys(failures)) {
		all = errors.Join(all, failures[server])
	}
	return all
}

// allRejectTLS spots another cluster's credential, which waiting will not
// mend. gRPC gives a failed handshake as text only.
func allRejectTLS(failures map[string]error) bool {
	for _, err := range failures {
		if !strings.Contains(err.Error(), "x509: ") && !strings.Contains(err.Error(), "remote error: tls: ") {
			return false
		}
	}
	return true
}

// knowsCluster reports whether some node has served this client. Its credential is then the cluster's,
// and a handshake that fails now, as when either side's has expired, may succeed after a renewal.
func (c *Client) knowsCluster() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.topology != nil
}

// refusal is a gRPC status that prints as its message alone.
type refusal struct{ status *status.Status }

func (r refusal) Error() string              { return r.status.Message() }
func (r refusal) GRPCStatus() *status.Status { return r.status }

// on runs one call or stream at a node. It returns UNAVAILABLE for all that
// another node or a later try may cure.
func (c *Client) on(ctx context.Context, server string, use func(context.Context, *channel) error) error {
	ch, err := c.channel(server)
	if err != nil {
		return err
	}
	ch.calls.Add(1)
	defer ch.calls.Add(-1)
	err = use(ctx, ch)
	if ctx.Err() != nil && err != nil {
		return ctx.Err()
	}
	c.mu.Lock()
	c.suspects[server] = ch.GetState() != connectivity.Ready
	c.mu.Unlock()
	if err == nil {
		return nil
	}
	answer := status.Convert(err)
	switch code := answer.Code(); {
	case ch.silent.Load():
		answer = status.New(codes.Unavailable, errSilent.Error())
	case code == codes.Unauthenticated && !c.credential.Certificate().Equal(ch.shown.Load()):
		_ = ch.Close() // the credential has been renewed, and only a new connection shows that
		fallthrough
	case code == codes.Canceled, code == codes.DeadlineExceeded:
		answer = status.New(codes.Unavailable, answer.Message())
	case errors.Is(err, io.EOF): // gRPC gives that with no status, if it repeats a request itself and the write fails
		answer = status.New(codes.Unavailable, "the connection broke")
	case code == codes.Unimplemented:
		return refusal{status.Newf(code, "the cluster cannot do this yet: upgrade every node, and make the upgrade final (node %s: %s)", server, answer.Message())}
	case code != codes.Unavailable:
		return refusal{answer}
	}
	return nodeError(server, refusal{answer})
}

// retries reports whether err, from on, is worth another try.
func (c *Client) retries(err error) bool {
	if status.Code(err) != codes.Unavailable {
		return false
	}
	if c.options.OnRetry != nil {
		c.options.OnRetry(err)
	}
	return true
}

func (c *Client) channel(server string) (*channel, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		return nil, errors.New("the client is closed")
	}
	if ch := c.channels[server]; ch != nil && ch.usable() {
		return ch, nil
	}
	ch, err := openChannel(c.credential, server)
	if err != nil {
		return nil, err
	}
	c.channels[server] = ch
	go ch.watch(c.ctx)
	return ch, nil
}

// known returns the nodes that single calls may go to.
func (c *Client) known() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	servers := slices.Clone(c.options.Servers)
	if len(servers) == 0 {
		servers = topology.Addresses(c.topology)
	}
	if len(servers) == 0 {
		servers = c.credential.Servers()
	}
	return servers
}

// servers returns the order in which a single call tries nodes: each in its
// turn, with suspects last. Methods take turns apart, or else two that alternate could each miss half of the nodes.
func (c *Client) servers(method string) []string {
	servers := c.known()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.turns[method]++
	first := (c.firstTurn + c.turns[method]) % max(len(servers), 1)
	return c.suspectsLast(slices.Concat(servers[first:], servers[:first]))
}

// holders returns the order in which a shard's stream tries nodes. Its usual
// leader comes first, which spreads shards evenly. Nodes outside its placement
// come last, since during a move one of them may still hold it.
func (c *Client) holders(shard uint32) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	var servers []string
	if int(shard) < len(c.topology.Shards) { // or else it is a child that the next survey brings
		for _, id := range c.topology.Shards[shard].Nodes {
			servers = append(servers, topology.Find(c.topology, id).GetAddress())
		}
	}
	for _, server := range topology.Addresses(c.topology) {
		if !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	return c.suspectsLast(servers)
}

// suspectsLast also starts a survey if one is due. The caller holds mu.
func (c *Client) suspectsLast(servers []string) []string {
	var sound, suspect []string
	for _, server := range servers {
		if c.suspects[server] {
			suspect = append(suspect, server)
		} else {
			sound = append(sound, server)
		}
	}
	if time.Since(c.surveyed) > time.Second {
		c.surveyed = time.Now()
		if len(sound) > 0 {
			go c.survey(sound[rand.N(len(sound))])
		}
		for _, server := range suspect {
			go c.survey(server)
		}
	}
	return append(sound, suspect...)
}

// survey asks a node for the topology, off the path of any call.
func (c *Client) survey(server string) {
	if answer := c.ask(server); answer.from != nil && c.credential.Trusts(answer.from) == nil {
		c.learn(answer.topology)
	}
}
