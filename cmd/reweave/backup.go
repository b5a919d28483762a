package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize/english"
	"github.com/google/renameio/v2"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/edge/forward/postgres"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/backup/place"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/vfs"
)

// passphrase has no flag, since every user of a machine can read a command line.
func passphrase(leastBytes int) (string, error) {
	text := os.Getenv("REWEAVE_PASSPHRASE")
	if text == "" {
		return "", errors.New("put the backup's passphrase in REWEAVE_PASSPHRASE")
	} else if len(text) < leastBytes {
		return "", fmt.Errorf("the passphrase guards every key, and needs at least %d characters", leastBytes)
	}
	return text, nil
}

type backupCmd struct {
	connection
	authorityFlag
	File string `arg:"" type:"path" help:"The file to write. An earlier backup of this cluster, with the same passphrase, is replaced once the new one is whole. One from before a restore, or from another restore, is moved aside."`
}

func (c *backupCmd) Run(ctx context.Context) error {
	secret, err := passphrase(16)
	if err != nil {
		return err
	}
	key, err := age.NewScryptRecipient(secret)
	if err != nil {
		return err
	}
	opener, err := age.NewScryptIdentity(secret)
	if err != nil {
		return err
	}
	if c.File, err = vfs.FollowLink(c.File); err != nil {
		return err
	}
	return c.with(func(admin *client.Client) error {
		authority, _, err := c.loadAuthority(&c.connection)
		if err != nil {
			return err
		}
		earlier, err := backup.CheckReplaceable(c.File, opener, authority.Cluster())
		if err != nil {
			return err
		}
		var whyKept string
		var file *renameio.PendingFile
		var holed []uint32
		var splits backup.SplitWait
		if err := repeatIfOvertaken(func() (*api.Topology, error) { return settledTopology(ctx, admin, &splits) }, func(top *api.Topology) (err error) {
			if earlier != nil && (earlier.RestoreSalt != top.RestoreSalt || topology.RestoreOf(earlier) != topology.RestoreOf(top)) {
				whyKept = "is of the cluster before a restore, or of another restore" // and this one may be a rehearsal
			}
			file, holed, err = c.take(ctx, top, key, authority)
			return err
		}); err != nil {
			return fmt.Errorf("no backup was made: %w", err)
		}
		defer file.Cleanup() //nolint:errcheck // it has nothing to do after a success
		if len(holed) > 0 {
			fmt.Printf("Warning: the backup lacks some readings or kept frames of the shards %v, which are damaged on every replica. It restores all the rest.\n", holed)
			whyKept = "may have them"
		}
		if whyKept != "" {
			if err := c.keepEarlier(whyKept); err != nil {
				return fmt.Errorf("no backup was made: %w", err)
			}
		}
		if err := errors.Join(file.CloseAtomicallyReplace(), vfs.Sync(vfs.System, filepath.Dir(c.File))); err != nil {
			return err
		}
		fmt.Printf("Wrote %s. Keep it, and the passphrase, away from the cluster's site.\n", c.File)
		return nil
	})
}

// keepEarlier moves aside the file that is about to be replaced, since it may have the last copy of something.
func (c *backupCmd) keepEarlier(why string) error {
	earlier, err := os.Stat(c.File)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	name := c.File + earlier.ModTime().UTC().Format(".20060102T150405.000Z")
	fmt.Printf("The earlier backup %s, so it is kept as %s.\n", why, name)
	return os.Rename(c.File, name)
}

// repeatIfOvertaken begins a backup again for as long as the topology moves on. It may never do so, if an accepted loss has taken a split from it.
func repeatIfOvertaken(latest func() (*api.Topology, error), take func(*api.Topology) error) error {
	const mostTries = 10
	for tries := map[uint64]int{}; ; time.Sleep(time.Second) {
		top, err := latest()
		if err == nil {
			err = take(top)
		}
		if !errors.Is(err, backup.ErrSplit) && !errors.Is(err, backup.ErrRaised) {
			return err
		}
		if tries[top.Version]++; tries[top.Version] == mostTries {
			return fmt.Errorf("%w, and the topology still does not say so: see 'reweave status'", err)
		}
		say("The backup begins again, since %v.", err)
	}
}

// settledTopology returns once no split is getting done.
func settledTopology(ctx context.Context, admin *client.Client, splits *backup.SplitWait) (*api.Topology, error) {
	// The client remembers the newest topology. A node that is cut off would give one that lacks revocations.
	if _, err := provision.LatestTopology(ctx, admin); err != nil {
		say("The metadata group does not answer, so the backup may lack the latest revocations.")
	}
	top, err := admin.Topology(ctx)
	if err == nil && splits.Lasts(top, time.Now()) {
		say("Waiting for the splits that are under way.")
	}
	for ; err == nil && splits.Lasts(top, time.Now()); top, err = admin.Topology(ctx) {
		time.Sleep(100 * time.Millisecond)
	}
	return top, err
}

// take writes a backup beside the file. It lists the shards that have holes.
func (c *backupCmd) take(ctx context.Context, top *api.Topology, key age.Recipient, authority *pki.Authority) (_ *renameio.PendingFile, holed []uint32, _ error) {
	file, err := renameio.NewPendingFile(c.File, renameio.WithTempDir(filepath.Dir(c.File)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return nil, nil, err
	}
	bar := progressBar("backing up", int64(len(shardmap.Of(top).All())))
	defer bar.Close()
	if err := backup.Take(ctx, file, key, authority, top, func(number uint32, hasHoles bool) {
		if _ = bar.Add(1); hasHoles {
			holed = append(holed, number)
		}
	}); err != nil {
		return nil, nil, errors.Join(err, file.Cleanup())
	}
	return file, holed, nil
}

type restoreCmd struct {
	From  string   `arg:"" help:"The directory or bucket of 'backups run', a file from 'backup', or - for standard input."`
	Dir   string   `arg:"" help:"A new directory for the cluster's files."`
	Nodes []string `arg:"" optional:"" name:"node" help:"Three or more of HOST:PORT or HOST:PORT@ZONE. Default: those of the lost nodes."`

	Key    []string `name:"backup-key" type:"path" sep:"none" placeholder:"FILE" help:"The key of the scheduled backups. Give it again for an earlier one."`
	Backup string   `placeholder:"NAME" help:"One that 'backups list' shows. Default: the newest that is not damaged."`

	Replace   bool `xor:"purpose" help:"The old cluster is lost, so the new one's scheduler may take over the place of the backups. Default if a new node has an old one's address."`
	Rehearsal bool `xor:"purpose" help:"The old cluster is still in use, so write no credential for a scheduler, and no note beside the backup."`

	Postgres      []string `placeholder:"URL" sep:"none" help:"The database of 'forward postgres'. Nothing that it got after the backup is delivered again. Give it again for another."`
	Table         []string `default:"reweave_readings" help:"The tables of readings. Each is read in every database that has it."`
	AcceptRepeats bool     `help:"Go without a database or topic, or with one that lacks some readings. A reading that was delivered after the backup may be delivered again."`

	Kafka      []string `group:"Kafka" placeholder:"HOST:PORT" help:"The brokers of 'forward kafka', for the same purpose as --postgres."`
	kafkaFlags `group:"Kafka"`
}

// checkWitnessFlags keeps a script's unset variable, or a second --topic, from leaving out a table or a topic in silence.
// It reads the words themselves, since neither leaves a trace in what is parsed.
func (c *restoreCmd) checkWitnessFlags(line *kong.Context) error {
	var topics int
	for i, word := range line.Args {
		flag, value, joined := strings.Cut(word, "=")
		if flag == "--topic" {
			if topics++; topics > 1 {
				return errors.New("a restore reads only one --topic: leave out the others, whose forwarders skip the readings that they have")
			}
		}
		if !joined && i+1 < len(line.Args) {
			value = line.Args[i+1]
		}
		if value == "" && !c.AcceptRepeats && slices.Contains([]string{"--postgres", "--table", "--kafka"}, flag) {
			return fmt.Errorf("%s is empty: give it a value, or leave it out", flag)
		}
	}
	return nil
}

func (c *restoreCmd) Run(ctx context.Context, line *kong.Context) error {
	if err := c.checkWitnessFlags(line); err != nil {
		return err
	}
	c.Table = slices.Compact(slices.Sorted(slices.Values(c.Table)))
	c.Postgres = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(c.Postgres))), func(url string) bool { return url == "" })
	debug.SetGCPercent(20) // a shard's tables have no pointers, so a collection costs little
	restore := c.fromFile
	if info, err := os.Stat(c.From); place.IsURL(c.From) || err == nil && info.IsDir() {
		restore = c.fromShelf
	}
	return restore(ctx)
}

func (c *restoreCmd) fromShelf(ctx context.Context) error {
	shelf, err := backup.ShelfAt(c.From)
	if err != nil {
		return err
	}
	keys, err := loadKeys(c.Key)
	if err != nil {
		return err
	} else if keys == nil {
		return errors.New("give the backups' private key with --backup-key FILE")
	}
	return c.failed(shelf.WithNewest(ctx, backup.Choice{Keys: keys, Name: c.Backup, PassedOver: func(name string, why error) {
		fmt.Printf("Warning: %s is passed over: %v.\n", name, why)
	}}, func(name string, from *backup.Backup) error {
		say("Restoring %s.", name)
		return c.restore(ctx, from)
	}))
}

func (c *restoreCmd) fromFile(ctx context.Context) (err error) {
	file := os.Stdin
	if c.From != "-" {
		if file, err = os.Open(kong.ExpandPath(c.From)); err != nil {
			return err
		}
		defer file.Close()
	}
	if c.Key != nil || c.Backup != "" {
		return errors.New("a scheduled backup needs the erasures that are recorded beside it: name its directory, and choose it with --backup")
	}
	secret, err := passphrase(1)
	if err != nil {
		return err
	}
	key, err := age.NewScryptIdentity(secret)
	if err != nil {
		return err
	}
	from, err := backup.Open(file, key)
	if err == nil {
		if info, err := file.Stat(); err == nil && c.From != "-" && info.Mode().IsRegular() {
			from.Notes = backup.NotesBeside(file.Name())
		}
		err = c.restore(ctx, from)
	}
	return c.failed(err)
}

func (c *restoreCmd) failed(err error) error {
	if err != nil {
		return fmt.Errorf("nothing was restored from %s: %w", c.From, err)
	}
	return nil
}

// openTables fails unless each database has one of the tables, and each table is in one of the databases. The caller closes the result, also after an error.
func (c *restoreCmd) openTables(ctx context.Context, cluster string) (tables []*postgres.Stored, _ error) {
	databasesWithout := map[string]int{}
	for _, url := range c.Postgres {
		var lacked int
		for _, name := range c.Table {
			table, err := postgres.New(url, name)
			if err != nil {
				return tables, err
			}
			stored, err := table.OpenStored(ctx, cluster)
			if err == nil {
				tables = append(tables, stored)
				continue
			}
			lacked++
			databasesWithout[name]++
			if !errors.Is(err, postgres.ErrNoTable) || lacked == len(c.Table) || databasesWithout[name] == len(c.Postgres) {
				return tables, err
			}
		}
	}
	return tables, nil
}

func (c *restoreCmd) restore(ctx context.Context, from *backup.Backup) error {
	if len(c.Postgres) == 0 && c.Kafka == nil && !c.AcceptRepeats {
		return errors.New("the backup does not know which readings were delivered after it. " +
			"Give --postgres URL or --kafka BROKERS to learn that from a forwarder's table or topic, or else --accept-repeats")
	}
	var witnesses []backup.Witness
	tables, err := c.openTables(ctx, from.Authority.Cluster())
	for _, stored := range tables {
		defer stored.Close(ctx)
		witnesses = append(witnesses, stored)
	}
	if err != nil {
		return err
	}
	if c.Kafka != nil {
		topic, err := c.topicAt(c.Kafka)
		if err != nil {
			return err
		}
		stored, err := topic.OpenStored(ctx, from.Authority.Cluster(), from.Taken, filepath.Dir(filepath.Clean(c.Dir)))
		if err != nil {
			return err
		}
		defer stored.Close()
		witnesses = append(witnesses, stored)
	}
	if c.Replace {
		from.Purpose = backup.Replacement
	} else if c.Rehearsal {
		from.Purpose = backup.Rehearsal
	}
	bar := progressBar("restoring", int64(len(shardmap.Of(from.Topology).All())))
	from.OnShard = func() { _ = bar.Add(1) }
	made, err := from.Restore(ctx, provision.Dir(c.Dir), provision.ParseNodes(c.Nodes), backup.Witnesses{All: witnesses, AcceptRepeats: c.AcceptRepeats})
	if _ = bar.Close(); err != nil {
		return err
	}
	fmt.Printf("The backup is of %s, and has %s.\n", from.Taken.UTC().Format(time.RFC3339), english.Plural(int(made.Sessions), "session", ""))
	if len(witnesses) > 0 {
		fmt.Printf("The forwarders stored %s, which they will not get again.\n", english.Plural(int(made.Witnessed), "later reading", ""))
	}
	if topology.Recovering(made.Topology).GetRecalls() {
		fmt.Println("Stations will send their reports since the backup again. Subscriptions will have those readings in doubt. The forwarder of a table or topic that you have not named will skip those that it has.")
		fmt.Println("But it is refused if it has gone on after an accepted loss or a restore that came after this backup. In that case restore again, and name it.")
	}
	if made.Resent > 0 {
		fmt.Printf("They lack %s of the backup, which every reader with stored cursors will get, even if it has had them.\n", english.Plural(int(made.Resent), "reading", ""))
	}
	if len(made.Erased) > 0 {
		fmt.Printf("It has repeated the later erasure of %s.\n", english.Plural(len(made.Erased), "meter", ""))
	}
	for _, eui := range made.Torn {
		fmt.Printf("Meter %s was being registered while the backup ran: import it again.\n", frame.EUI64(eui))
	}
	for _, eui := range slices.Sorted(maps.Keys(made.Rekeyed)) {
		fmt.Printf("Meter %s got another AppSKey after the backup: import it again, or use sync --confirm-keys.\n", frame.EUI64(eui))
	}
	for _, name := range slices.Sorted(maps.Keys(made.Consumers)) {
		for _, period := range topology.ForgotFor(&api.Topology{Recoveries: []*api.Recovery{topology.Recovering(made.Topology)}}, name) {
			fmt.Printf("Consumer %s %s.\n", name, health.Missed(period))
		}
	}
	if made.Unnoted != nil {
		fmt.Printf("Note: the last restore cannot be noted beside the backup: %v. If you restore it more than once, name every table each time.\n", made.Unnoted)
	}
	printNextSteps("Restored", provision.Dir(c.Dir), made.Topology)
	if made.Schedules {
		fmt.Printf("Give %s to 'reweave backups run', unless this is a rehearsal.\n", backup.CredentialIn(provision.Dir(c.Dir)))
	} else if made.Topology.Backups != nil && !c.Rehearsal {
		fmt.Println("Warning: it has no credential for a scheduler, since it has other addresses and may be a rehearsal. " +
			"Only if the old cluster is lost, run 'reweave backups setup' once the new nodes are up, which takes over the place of the backups.")
	}
	printRecovery(made.Topology)
	return nil
}
