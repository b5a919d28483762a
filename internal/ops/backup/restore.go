package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/backuppb"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/node/hosted"
	"fernmoor.example/reweave/internal/node/roster"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/envelope"
	"fernmoor.example/reweave/internal/store/vfs"
)

// Backup is a file whose head has been read.
type Backup struct {
	Taken     time.Time
	Authority *pki.Authority
	Topology  *api.Topology
	// These three are for the caller to set. Notes may be nil, and so may OnShard, which is called as each has been read.
	OnShard func()
	Notes   Notes
	Purpose Purpose
	rest    *reader
	hasDays bool
	roster  *api.NodeStatus
	// These two are only for a scheduled one.
	keys     []age.Identity
	erasures *erasureRecords
}

// Purpose is what the operator has said of a restore. Nothing else tells a rehearsal from a loss while the live cluster's scheduler is away.
type Purpose int

const (
	// Unsaid is taken for Replacement if a new node has an old one's address. Otherwise it gives no credential for a scheduler.
	Unsaid Purpose = iota
	// Replacement gives a cluster whose scheduler may take over the place of the backups.
	Replacement
	// Rehearsal gives one with no credential for a scheduler.
	Rehearsal
)

func (b *Backup) isReplacedBy(t *api.Topology) bool {
	old := topology.Addresses(b.Topology)
	return b.Purpose == Replacement || b.Purpose == Unsaid && slices.ContainsFunc(topology.Addresses(t), func(address string) bool { return slices.Contains(old, address) })
}

// Open begins to read a backup that was taken by hand.
func Open(file io.Reader, key age.Identity) (*Backup, error) {
	b, head, err := openHead(file, key)
	if err != nil {
		return nil, err
	}
	b.Authority, err = pki.ParseAuthority(head.Authority)
	return b, err
}

func openHead(file io.Reader, keys ...age.Identity) (*Backup, *backuppb.BackupHead, error) {
	r, err := newReader(file, keys...)
	if err != nil {
		return nil, nil, err
	}
	return readHead(r, keys)
}

func readHead(r *reader, keys []age.Identity) (*Backup, *backuppb.BackupHead, error) {
	head := new(backuppb.BackupHead)
	if err := r.read(head); err != nil {
		return nil, nil, err
	}
	if level := head.Topology.GetLevel(); level < levels.Oldest {
		return nil, nil, fmt.Errorf("its cluster had not been made final at level %d, and %w", levels.Oldest, levels.ErrTooOld)
	} else if level > levels.Newest {
		return nil, nil, fmt.Errorf("its cluster had formats of level %d, and this release reads up to %d", level, levels.Newest)
	}
	return &Backup{Taken: time.Unix(head.TakenUnix, 0), Topology: cmp.Or(head.Topology, &api.Topology{}), rest: r, hasDays: head.HasDays, roster: rosterToRestore(head.Roster), keys: keys}, head, nil
}

// nextShard returns a snapshot, and the erasures that it may lack.
func (b *Backup) nextShard(ctx context.Context) (io.Reader, []*backuppb.ErasureRecord, error) {
	if b.rest.version == manual {
		return &snapshot{reader: b.rest}, nil, nil
	}
	var known backuppb.KnownErasures
	if err := b.rest.read(&known); err != nil {
		return nil, nil, err
	}
	lacked, err := b.erasures.other(ctx, known.Names)
	if err != nil {
		return nil, nil, err
	}
	content, err := envelope.Read(&snapshot{reader: b.rest}, b.keys...)
	if err != nil {
		return nil, nil, fmt.Errorf("%w (%v)", errDamaged, err) //nolint:errorlint // as in read
	}
	return content, lacked, nil
}

// Restored describes a new cluster.
type Restored struct {
	Topology *api.Topology
	Sessions uint64
	// Witnessed counts the readings that were delivered after the backup, and now cannot be again.
	Witnessed uint64
	// Resent counts the readings of the backup that readers get again, because a witness lacks them.
	Resent uint64
	// Torn lists the meters whose sessions were being stored while the backup ran, and have been ended.
	Torn []uint64
	// Rekeyed has the meters that a witness has readings of under another AppSKey than the backup's.
	Rekeyed map[uint64]bool
	// Erased has the meters whose erasures, from after the backup began, have been repeated.
	Erased map[uint64]bool
	// Consumers has the names that the backup knows.
	Consumers map[string]bool
	// Schedules says that it has a credential for a scheduler.
	Schedules bool
	// Unnoted says why an earlier restore, or a later one, may begin the same era as this one.
	Unnoted error
}

// Restore fills a new or empty directory with the files of a cluster on nodes at
// these places, or else at the lost ones'. After an error the directory is as it was.
func (b *Backup) Restore(ctx context.Context, dir provision.Dir, places []*api.Node, witnesses Witnesses) (_ Restored, err error) {
	if len(places) == 0 {
		places = slices.DeleteFunc(slices.Clone(b.Topology.Nodes), func(n *api.Node) bool { return n.State == api.NodeState_NODE_STATE_REMOVED })
	}
	r := &restorer{witnesses: witnesses, backedUp: topology.OwnHistory(b.Topology), nodes: map[uint32]hosted.Restorer{}, listings: listings{maphash.MakeSeed(), map[uint32][]uint64{}}}
	r.level = levels.Level(b.Topology.GetLevel())
	r.Rekeyed, r.Erased, r.Consumers = map[uint64]bool{}, map[uint64]bool{}, map[string]bool{}
	now := time.Now().Truncate(time.Second)
	// This second names the restore, so no other may begin in it.
	defer func() { time.Sleep(min(time.Until(now.Add(time.Second)), time.Second)) }()
	r.Topology, err = topology.Restored(b.Topology, places, max(now.Unix(), b.Taken.Unix())) // even if this clock is behind
	if err != nil {
		return Restored{}, err
	}
	r.Topology.RestoreSalt = rand.Uint64()
	if plan := b.Topology.Backups; plan != nil {
		if r.Topology.Backups, err = withAuthority(plan, b.Authority); errors.Is(err, ErrForeignKey) {
			r.Topology.Backups = proto.CloneOf(plan) // a later authority stays from a key that it has replaced
		} else if err != nil {
			return Restored{}, err
		}
		r.Topology.Backups.SinceUnix, r.Topology.Backups.LastUnix = now.Unix(), 0
		r.Schedules = b.isReplacedBy(r.Topology)
	}
	r.takenEra, r.Unnoted = b.eraTaken(ctx)
	r.Topology.NewestEra = max(r.Topology.NewestEra, r.takenEra)
	witnesses.name(r.Topology)
	r.recovery = &api.Recovery{Name: r.Topology.RestoreSalt, BeganUnix: topology.RestoreOf(r.Topology), BackupUnix: max(b.Taken.Unix(), 1)}
	for _, w := range witnesses.All {
		r.recovery.Stored = append(r.recovery.Stored, &api.NamedCount{Name: w.Consumer()})
		r.rowsEnd = append(r.rowsEnd, map[uint32]uint64{})
	}
	r.Topology.Recoveries = append(r.Topology.Recoveries, r.recovery)
	err = dir.FillAtOnce(func(dir provision.Dir, _ string) error {
		return errors.Join(r.fill(ctx, dir, b), r.close())
	})
	// Rehearsals would use up the eras that a JSON number holds. But one era too many costs less than one too few, so the operator must have said so.
	if err == nil && b.Purpose != Rehearsal {
		r.Unnoted = errors.Join(r.Unnoted, b.noteRestore(ctx, lastRestore{b.Authority.Cluster(), r.recovery.BeganUnix, r.newestEra}))
	}
	return r.Restored, err
}

type restorer struct {
	Restored
	witnesses Witnesses
	recovery  *api.Recovery // the last of the topology's
	backedUp  *api.History  // that of the backup's cluster, or nil
	level     levels.Level  // of the backup's topology
	nodes     map[uint32]hosted.Restorer
	shards    *shardmap.Map
	listings  listings
	samples   [][]*api.Reading // by witness
	// rowsEnd has the offset after the last reading since the backup, by witness and by the shard that delivered it.
	rowsEnd []map[uint32]uint64
	// strays are by the shard that must ask for them.
	strays map[uint32][]stray
	// laterEra is the newest of the shards that the backup lacks. A split may give their numbers again, in any shard, and must then begin in a newer one.
	laterEra uint64
	// takenEra is the newest that an earlier restore is known to have begun, and newestEra the newest that this one does.
	takenEra, newestEra uint64
}

func (r *restorer) fill(ctx context.Context, dir provision.Dir, from *Backup) error {
	for _, n := range topology.Active(r.Topology) {
		config := hosted.Config{ID: n.Id, FS: vfs.System, Process: loop.System, Logger: slog.Default()}
		config.Dir = dir.NodeData(n.Id)
		key, err := from.Authority.StorageKey(n.Id)
		if err != nil {
			return err
		}
		restorer, err := hosted.NewRestorer(config, r.Topology, key)
		if err != nil {
			return err
		}
		r.nodes[n.Id] = restorer
		if err := roster.Restore(config.FS, config.Dir, from.roster); err != nil {
			return err
		}
	}
	r.shards = shardmap.Of(r.Topology)
	if err := r.findStrays(ctx); err != nil {
		return err
	}
	if err := r.restoreShards(ctx, from); err != nil {
		return err
	}
	if err := r.checkNameless(); err != nil {
		return err
	}
	if from.hasDays {
		if err := r.restoreDays(dir, from.rest); err != nil {
			return err
		}
	}
	if err := from.rest.end(); err != nil {
		return err
	}
	if err := dir.WriteCredentials(from.Authority, r.Topology); err != nil {
		return err
	}
	if !r.Schedules {
		return r.storeRecovery(dir.Admin())
	}
	if err := IssueCredential(from.Authority, r.Topology, CredentialIn(dir)); err != nil {
		return err
	}
	return r.storeRecovery(dir.Admin(), CredentialIn(dir))
}

// storeRecovery gives the nodes what is known only at the end: the witnesses' counts, and the new credentials, which are admitted.
func (r *restorer) storeRecovery(credentials ...string) (err error) {
	for _, path := range credentials {
		credential, err := pki.LoadCredential(path)
		if err != nil {
			return err
		}
		r.recovery.Admitted = append(r.recovery.Admitted, pki.Serial(credential.Certificate()))
	}
	slices.Sort(r.recovery.Admitted)
	for _, n := range r.nodes {
		err = errors.Join(err, n.StoreTopology(r.Topology))
	}
	return err
}

func (r *restorer) close() (err error) {
	for _, n := range r.nodes {
		err = errors.Join(err, n.Close())
	}
	return err
}

// restoreShards reads them in order, and meanwhile saves the ones before, which takes twice as long.
func (r *restorer) restoreShards(ctx context.Context, from *Backup) error {
	const mostSaving = 2
	saves, saving := errgroup.WithContext(ctx)
	saves.SetLimit(mostSaving)
	var failure error
	for _, number := range r.shards.All() {
		first, era, err := r.readShard(saving, number, from)
		if failure = ofShard(number, err); failure != nil {
			break
		}
		members := r.Topology.Shards[number].Nodes
		saves.Go(func() error {
			defer first.Close()
			return ofShard(number, r.saveShard(saving, first, members[1:], era))
		})
		if from.OnShard != nil {
			from.OnShard()
		}
		runtime.GC() // or the next would be read in beside one that is done
	}
	return cmp.Or(saves.Wait(), failure)
}

func ofShard(number int, err error) error {
	if err != nil {
		return fmt.Errorf("shard %d: %w", number, err)
	}
	return nil
}

// readShard brings the first replica up to date. The caller closes that, unless there is an error.
func (r *restorer) readShard(ctx context.Context, number int, from *Backup) (first hosted.RestoredShard, era uint64, _ error) {
	content, erasures, err := from.nextShard(ctx)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return first, 0, err
	}
	if first, err = r.receive(r.Topology.Shards[number].Nodes[0], number, content); err != nil {
		return first, 0, err
	}
	if era, err = r.catchUp(ctx, first, uint32(number)); err == nil {
		// This comes second, to cover the rows that the witnesses' readings have added.
		err = r.repeatErasures(first, number, erasures)
	}
	if err != nil {
		first.Close()
		return first, 0, err
	}
	r.newestEra, r.Sessions = max(r.newestEra, era), r.Sessions+first.State().Totals().Sessions
	return first, era, nil
}

// saveShard copies the first replica to the others' nodes. Of the restorer it only reads the nodes, so it may run beside readShard.
func (r *restorer) saveShard(ctx context.Context, first hosted.RestoredShard, others []uint32, era uint64) error {
	salt := rand.Uint64()
	for _, id := range others {
		in, out := io.Pipe()
		var sending sync.WaitGroup
		sending.Go(func() { out.CloseWithError(first.SendFiles(out)) })
		other, err := r.nodes[id].Copy(first, in)
		in.Close()
		sending.Wait()
		if err == nil {
			err = other.Save(ctx, era, salt)
			other.Close()
		}
		if err != nil {
			return err
		}
	}
	return first.Save(ctx, era, salt)
}

func (r *restorer) receive(id uint32, number int, from io.Reader) (hosted.RestoredShard, error) {
	replica, err := r.nodes[id].Receive(number, from)
	if err != nil {
		return replica, err
	}
	left, err := io.Copy(io.Discard, from)
	if left > 0 {
		err = fmt.Errorf("its snapshot ends with %d bytes that this release does not know", left)
	}
	if err != nil {
		replica.Close()
	}
	return replica, err
}
