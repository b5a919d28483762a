package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/ops/backup"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/store/envelope"
	"fernmoor.example/reweave/internal/store/vfs"
)

type backupsCmd struct {
	Setup backupsSetupCmd `cmd:"" help:"Schedule backups, store the sealed authority beside them, and issue the scheduler's credential."`
	Run   backupsRunCmd   `cmd:"" help:"Take the scheduled backups, remove old ones, and record erasures beside them."`
	List  backupsListCmd  `cmd:"" help:"List the backups in a directory or bucket."`
	Stop  backupsStopCmd  `cmd:"" help:"End the schedule and its alert. Erasures are no longer recorded, so delete the backups."`
}

type shelfArg struct {
	Place string `arg:"" help:"A directory, or an S3 bucket as https://HOST/BUCKET/PREFIX, with its keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`
}

type backupsSetupCmd struct {
	connection
	authorityFlag
	shelfArg
	NewKey    string        `xor:"key" type:"path" placeholder:"FILE" help:"Make a key for the backups, and write it to this new file. Only a restore needs it."`
	Recipient string        `xor:"key" placeholder:"age1pq1..." help:"A post-quantum age public key of your own, instead. With neither flag, the backups keep their key."`
	Every     time.Duration `placeholder:"5m" help:"How often to take one. Without it, they keep their interval."`
}

func (c *backupsSetupCmd) Run(ctx context.Context) error {
	const longest = 12 * time.Hour
	if c.Every != 0 && (c.Every < time.Second || c.Every > longest) {
		return errors.New("--every must be from 1s to 12h, since a backup is kept for under a day")
	}
	if _, err := envelope.Recipient(c.Recipient); c.Recipient != "" && err != nil {
		return fmt.Errorf("--recipient: %w", err)
	}
	shelf, err := backup.ShelfAt(c.Place)
	if err != nil {
		return err
	}
	return c.with(func(admin *client.Client) error {
		authority, dir, err := c.loadAuthority(&c.connection)
		if err != nil {
			return err
		}
		top, err := provision.LatestTopology(ctx, admin)
		if err != nil {
			return err
		}
		every := cmp.Or(c.Every, time.Duration(top.Backups.GetEveryS())*time.Second, backup.UsualInterval).Truncate(time.Second)
		recipient, kept := strings.TrimSpace(c.Recipient), ""
		if recipient == "" && c.NewKey == "" {
			if kept = top.Backups.GetRecipient(); kept == "" {
				return errors.New("the backups need a key: give --new-key FILE, or --recipient with an age public key")
			} else if !authority.Chose(kept) {
				return backup.ErrForeignKey
			}
		}
		// The shelf is tried first, so that a wrong address leaves no key in the way of the next try.
		if err := shelf.Prepare(ctx, authority.Cluster(), kept); err != nil {
			return err
		}
		if c.NewKey != "" {
			if recipient, err = makeKey(c.NewKey); err != nil {
				return err
			}
			fmt.Printf("Wrote the key to %s. Nothing can be restored without it. Keep it away from the cluster's site, and from the backups.\n", c.NewKey)
		}
		if recipient = cmp.Or(recipient, kept); !authority.Chose(recipient) {
			authority = authority.WithBackupKey(recipient)
			if err := authority.Save(c.authorityPath(&c.connection)); err != nil {
				return fmt.Errorf("the authority's file must note the backups' key: %w", err)
			}
		}
		if err := backup.SetUp(ctx, top, shelf, authority, recipient, every); err != nil {
			return err
		}
		credential := backup.CredentialIn(dir)
		if _, err := os.Lstat(credential); errors.Is(err, fs.ErrNotExist) {
			if err := backup.IssueCredential(authority, top, credential); err != nil {
				return err
			}
		}
		fmt.Printf("A backup is due every %v, and %s has the sealed authority. From now on an erasure is complete only while this runs:\n  reweave backups run --credential %s %[2]s\n", every, shelf, credential)
		if every > backup.UsualInterval {
			fmt.Printf("Warning: a station remembers an hour at most, and a small and busy one nine minutes, so the loss of every disk can lose readings. `--every %v` is safe.\n", backup.UsualInterval)
		}
		return nil
	})
}

// makeKey writes a private key durably, and returns its public one.
func makeKey(path string) (recipient string, _ error) {
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		return "", err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return "", fmt.Errorf("%s exists, so it stays as it is: name a new file, or leave out --new-key to keep the backups' key", path)
	} else if err != nil {
		return "", err
	}
	_, err = fmt.Fprintf(file, "# The key of a Reweave cluster's backups. With them, it gives every meter's keys and the authority.\n%s\n", key)
	return key.Recipient().String(), errors.Join(err, file.Sync(), file.Close(), vfs.Sync(vfs.System, filepath.Dir(path)))
}

func loadKeys(paths []string) (keys []age.Identity, _ error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		some, err := age.ParseIdentities(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
		if err != nil { // which might quote a key
			return nil, fmt.Errorf("%s is not an age private key, as 'backups setup --new-key' writes", path)
		}
		keys = append(keys, some...)
	}
	return keys, nil
}

type backupsRunCmd struct {
	connection
	shelfArg
}

func (c *backupsRunCmd) Run(ctx context.Context) error {
	shelf, err := backup.ShelfAt(c.Place)
	if err != nil {
		return err
	}
	credential, err := c.credential()
	if err != nil {
		return err
	} else if role := credential.Identity().Role; role != pki.Backup {
		return fmt.Errorf("%s has the role %s: give the backup.pem that 'backups setup' or 'restore' wrote", c.Credential, role)
	}
	cluster, err := client.New(credential, client.Options{Servers: c.Server, Patience: commandPatience})
	if err != nil {
		return err
	}
	defer cluster.Close()
	(&backup.Scheduler{Cluster: cluster, Credential: credential, Shelf: shelf, Log: slog.Default()}).Run(ctx)
	return nil
}

type backupsListCmd struct {
	shelfArg
	JSON bool `help:"Print one JSON object."`
}

type backupList struct {
	Backups  []backup.Stored `json:"backups"`
	Erasures int             `json:"recorded_erasures"`
}

func (l backupList) String() string {
	var text strings.Builder
	for _, b := range l.Backups {
		fmt.Fprintf(&text, "%s  %8s  %s\n", b.Name, humanize.Bytes(uint64(b.Bytes)), humanize.Time(b.Began))
	}
	return fmt.Sprintf("%s%s, and %s.\n", &text, english.Plural(len(l.Backups), "backup", ""), english.Plural(l.Erasures, "recorded erasure", ""))
}

func (c *backupsListCmd) Run(ctx context.Context) error {
	shelf, err := backup.ShelfAt(c.Place)
	if err != nil {
		return err
	}
	contents, err := shelf.Contents(ctx)
	if err != nil {
		return err
	}
	return (&printing{c.JSON}).print(backupList{append([]backup.Stored{}, contents.Backups...), len(contents.Erasures)})
}

type backupsStopCmd struct{ connection }

func (c *backupsStopCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		err := backup.Stop(ctx, admin)
		if err == nil {
			fmt.Println("No backups are scheduled. A restore of those that are left would undo any later erasure, so delete them once you have others.")
		}
		return err
	})
}
