package hosted

import (
	"context"
	"log/slog"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/base/sparetime"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/space"
	"fernmoor.example/reweave/internal/derived/arrivals"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/node/layout"
	"fernmoor.example/reweave/internal/node/metrics"
	"fernmoor.example/reweave/internal/node/peers"
	"fernmoor.example/reweave/internal/node/predictor"
	"fernmoor.example/reweave/internal/node/routing"
	"fernmoor.example/reweave/internal/repair/search"
	"fernmoor.example/reweave/internal/repair/unexplained"
	"fernmoor.example/reweave/internal/replica"
	"fernmoor.example/reweave/internal/shard"
	"fernmoor.example/reweave/internal/shard/view"
	"fernmoor.example/reweave/internal/store/feed"
	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
	"fernmoor.example/reweave/internal/verify"
)

// Config is what the replicas need of their node.
type Config struct {
	ID     uint32
	Dir    string
	Format *frame.Format

	// These are as in node.Config.
	Retention                 time.Duration
	RetentionBytes, KeptBytes uint64
	FeedSegmentBlocks         uint64
	RecentBytes, WaitingBytes int
	Sweeping                  leader.Sweeping
	Limits                    view.Limits
	Inspect                   func(Inspection)
	Exit                      func(why error)
	FleetKey                  *frame.FleetKey

	Keys    *seal.Keyring
	FS      vfs.FS
	Process loop.Process
	Logger  *slog.Logger

	Layout    *layout.Layout
	Router    *routing.Router
	Peers     *peers.Peers
	Pool      *search.Pool
	Arrivals  *arrivals.Table
	Predictor *predictor.Predictor
	Metrics   *metrics.Node
	// Spare is the node's time for work that can wait.
	Spare *sparetime.Budget
	// Strained reports whether the node is short of CPU.
	Strained func() bool
	// Applied hears of each entry that a shard has applied.
	Applied func(shard int)
}

// env is what all of a node's replicas share. None knows of another.
type env struct {
	Config
	Host *replica.Host
	// ticketBase keeps one start of a node from taking another's clock for its own.
	ticketBase uint64

	// begin starts the child of a shard that has just been sealed.
	begin func(parent *Shard, child int, half shard.Half)
	// group returns nil for one that has no replica here.
	group func(number int) *Group

	shardsHere       atomic.Int32 // that are live
	disk             atomic.Pointer[space.Disk]
	fleet            fleet
	risk             riskTotals
	micTrials        atomic.Uint64 // that failed
	proved, unproved atomic.Uint64 // as in verify.Totals
	repairs          repairTotals
	openedAt         time.Duration // all that the log held then came in an earlier process
	pauses           pauses
	epoch            latestEpoch
	// importingUntil is a time of the Process, shortly after a shard last took many new sessions.
	importingUntil atomic.Int64
	behindAt       atomic.Int64 // see Set.BehindAt
	rebuilt        atomic.Int64 // see Set.Rebuilt

	extracts *unexplained.Extracts
	unpacked *feed.Unpacked

	spare *vfs.Spare
	// copyBytes is the most that a shard's checkpoint may write before it deletes as much.
	copyBytes atomic.Int64
}

// These are taken only while second passes run, and while consumers are behind. The first holds half a million reports.
const extractBytes, unpackedBytes = 64 << 20, 64 << 20

func ageCaches(ctx context.Context, set *Set) {
	env := set.env
	loop.Every(ctx, env.Process, 5*time.Second, func() {
		env.extracts.Age(env.Process.Now())
		env.unpacked.Age(env.Process.Now())
	})
}

func newEnv(cfg Config) *env {
	env := &env{Config: cfg, ticketBase: cfg.Process.Uint64() >> 1}
	env.extracts, env.unpacked = unexplained.NewExtracts(extractBytes), feed.NewUnpacked(unpackedBytes)
	env.disk.Store(&space.Disk{})
	env.spare = vfs.NewSpare(cfg.FS, cfg.Process, filepath.Join(cfg.Dir, "spare"), func() bool {
		return env.disk.Load().CrampedFor(uint64(env.copyBytes.Load()))
	})
	return env
}

// LogDir returns where a data directory has its log and checkpoints.
func LogDir(dir string) string { return filepath.Join(dir, "replicas") }

// MembersOf returns the replicas of a placement.
func MembersOf(p *api.Placement) []replica.NodeID {
	ids := make([]replica.NodeID, len(p.Nodes))
	for i, id := range p.Nodes {
		ids[i] = replica.NodeID(id)
	}
	return ids
}

func (env *env) feedDir(shard int) string {
	return filepath.Join(env.Dir, "feeds", strconv.Itoa(shard))
}

func (env *env) tablesDir(shard int) string {
	return filepath.Join(env.Dir, "tables", strconv.Itoa(shard))
}

// ticketClock is the clock that orders calls on meters: see registry.Order.
func (env *env) ticketClock() uint64 { return env.ticketBase + uint64(env.Process.Now()) }

// shardsPart returns what one shard has of something that the node's shards share.
func (env *env) shardsPart(all uint64) uint64 { return all / uint64(max(1, env.shardsHere.Load())) }

// clusterPart returns the share of the cluster's meters that a shard has.
func (env *env) clusterPart(number int) float64 {
	shards := env.Router.Map()
	if !shards.Has(number) { // its parent's log may be ahead of the topology
		return 1 / float64(2*len(shards.Live()))
	}
	_, of := shards.Range(number)
	return 1 / float64(of)
}

// keptRoom returns the disk that each shard's kept frames may take.
func (env *env) keptRoom() uint64 {
	return max(1, env.shardsPart(env.disk.Load().KeptRoom(env.KeptBytes)))
}

func (env *env) maxHeld() int {
	return space.MaxHeld(env.Layout.Get(), env.Format, env.WaitingBytes)
}

// diskFullFor is for a group that this node leads.
func (env *env) diskFullFor(members []replica.NodeID) bool {
	var followers []*peerpb.Beacon
	alive := env.Router.Alive()
	for _, id := range members {
		if peer := alive[uint32(id)]; peer != nil {
			followers = append(followers, peer)
		}
	}
	return env.disk.Load().FullFor(len(members), followers)
}

// riskTotals adds up the failed tag trials of this node's shards.
type riskTotals struct {
	mu     sync.Mutex
	trials uint64
	risk   float64
}

func (r *riskTotals) add(trials uint64, risk float64) (uint64, float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trials, r.risk = r.trials+trials, r.risk+risk
	return r.trials, r.risk
}

// repairTotals adds up the accounts of plain's repair, in trials.
type repairTotals struct {
	mu                        sync.Mutex
	earned, expected, charged float64
}

func (r *repairTotals) add(now, before verify.Totals) (earned, expected, charged float64) {
	const trialsInOne = 1 << 32
	r.mu.Lock()
	defer r.mu.Unlock()
	r.earned += (now.RepairEarned - before.RepairEarned) * trialsInOne
	r.expected += (now.RepairExpected - before.RepairExpected) * trialsInOne
	r.charged += (now.RepairRisk - before.RepairRisk) * trialsInOne
	return r.earned, r.expected, r.charged
}
