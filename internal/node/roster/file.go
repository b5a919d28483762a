package roster

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/protofile"
	"fernmoor.example/reweave/internal/store/vfs"
)

const (
	name    = "roster"
	version = 1
	// saveEvery is how far the stored times may lag. A crash then makes a silence look that much longer.
	saveEvery = 10 * time.Second
	// saveSlowlyEvery is the same on a slow disk, and for news too. Each save there triples the time of the log's next few syncs.
	saveSlowlyEvery = time.Minute
	// meanOver is how much the traffic of earlier runs weighs, at most.
	meanOver = 24 * time.Hour
)

// file is sealed, and holds an api.NodeStatus with the fields that Describe sets.
type file struct {
	fs      vfs.FS
	path    string
	savedAt time.Time
}

func empty() *Roster {
	return &Roster{stations: map[uint64]*station{}, holders: holders{}, occasional: holders{}}
}

// Merged returns one roster for a backup, of the nodes' statuses with detail and the whole cluster's traffic.
func Merged(nodes []*api.NodeStatus, all *api.ReportsSince, now time.Time) *api.NodeStatus {
	r := empty()
	for _, node := range nodes {
		r.merge(node)
	}
	for _, s := range r.stations {
		s.resending = nil
	}
	if len(r.holders) == 0 && r.newestStep == 0 {
		r.inferHolders()
	}
	r.clusterReports = all
	merged := r.stored(now)
	sortHolders(merged.Credentials.Holders)
	return merged
}

// inferHolders is for nodes of release 0.4, which list no holders before the first rotation. Each station has a credential
// of its name. The serial 0 is older than any, so a revocation of that name covers it.
func (r *Roster) inferHolders() {
	for eui, s := range r.stations {
		r.mergeHolder(&api.Holder{Identity: pki.StationIdentity(eui).String(), Serial: "0", LastSeenUnixMs: s.lastMs})
	}
}

// Restore puts what Merged returned in a new data directory.
func Restore(files vfs.FS, dir string, merged *api.NodeStatus) error {
	return protofile.Write(files, filepath.Join(dir, name), version, merged)
}

// Open reads the roster in a data directory. If the error is protofile.ErrCorrupt, the
// roster is empty and can be used: the other nodes fill it again.
func Open(files vfs.FS, dir string) (*Roster, error) {
	r := empty()
	r.file = file{fs: files, path: filepath.Join(dir, name)}
	var stored api.NodeStatus
	if err := protofile.Read(files, r.file.path, version, &stored); errors.Is(err, fs.ErrNotExist) {
		return r, nil
	} else if err != nil {
		return r, err
	}
	r.merge(&stored)
	r.clusterReports = stored.ClusterReports
	weight := meanOver.Seconds() / max(stored.EarlierS, meanOver.Seconds())
	r.earlier = traffic{uint64(float64(stored.EarlierReports) * weight), stored.EarlierS * weight}
	r.all, r.stoppedMs, r.news = r.earlier, stored.StoppedUnixMs, false
	return r, nil
}

// SaveIfDue stores the roster at once if it has someone new and the disk is quick, and otherwise from time to time.
// Only one goroutine may save.
func (r *Roster) SaveIfDue(now time.Time, slowDisk bool) error {
	r.mu.Lock()
	age := now.Sub(r.file.savedAt)
	due := age >= saveSlowlyEvery || !slowDisk && (r.news || age >= saveEvery)
	r.mu.Unlock()
	if !due {
		return nil
	}
	return r.Save(now)
}

// Save stores the roster.
func (r *Roster) Save(now time.Time) error {
	r.mu.Lock()
	stored := r.stored(now)
	r.news, r.file.savedAt = false, now
	r.mu.Unlock()
	return protofile.Write(r.file.fs, r.file.path, version, stored)
}

func (r *Roster) stored(now time.Time) *api.NodeStatus {
	stored := &api.NodeStatus{
		EarlierReports: r.all.reports, EarlierS: r.all.seconds, StoppedUnixMs: now.UnixMilli(), ClusterReports: r.clusterReports,
		Stations:    r.listStations(func(uint64, *station) bool { return true }),
		Credentials: &api.Credentials{NewestStep: r.newestStep, Holders: r.holders.list(now, func(*holder) bool { return true })},
	}
	for _, h := range stored.Credentials.Holders {
		h.Connected = false
	}
	return stored
}
