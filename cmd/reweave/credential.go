package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

type credentialCmd struct {
	Issue  credentialIssueCmd  `cmd:"" help:"Make credential files for stations, shared agents, consumers, viewers or admins."`
	List   credentialListCmd   `cmd:"" help:"List the credentials that have connected in the last 30 days, and the revocations."`
	Renew  credentialRenewCmd  `cmd:"" help:"Give credential files a new key and term, in place."`
	Revoke credentialRevokeCmd `cmd:"" help:"Bar credentials, also on connections that are open."`
	Admit  credentialAdmitCmd  `cmd:"" help:"Let in the credentials that are older than a restore or an accepted loss."`
	Rotate credentialRotateCmd `cmd:"" help:"Take the next of three steps that replace the authority's key."`
}

type authorityFlag struct {
	Authority string `env:"REWEAVE_AUTHORITY" type:"path" default:"" placeholder:"FILE" help:"The cluster's authority. The default is authority.pem beside the credential."`
}

func (a *authorityFlag) authorityPath(c *connection) string {
	return cmp.Or(a.Authority, provision.Dir(filepath.Dir(c.Credential)).Authority())
}

func (a *authorityFlag) loadAuthority(c *connection) (*pki.Authority, provision.Dir, error) {
	path := a.authorityPath(c)
	authority, err := pki.LoadAuthority(path)
	if err != nil {
		return nil, "", fmt.Errorf("this needs the cluster's authority (--authority FILE): %w", err)
	}
	if admin, err := c.credential(); err == nil && !authority.Signed(admin) {
		return nil, "", fmt.Errorf("%s and %s belong to different clusters", path, c.Credential)
	} else if err == nil && authority.Behind(admin) {
		return nil, "", fmt.Errorf("%s is an old copy of the authority, since %s is from a later step of a rotation: use the newest", path, c.Credential)
	}
	return authority, provision.Dir(filepath.Dir(path)), nil
}

// days is how long a credential lasts.
type days int

func (d days) Validate() error { return refuse(d < 1 || d > 36500, "it must be from 1 to 36500") }

// issuing holds what issue and renew share.
type issuing struct {
	connection
	authorityFlag
	Days     days   `default:"730" help:"How long the credentials last."`
	Gateways string `type:"path" placeholder:"FILE" help:"For a shared agent, the list of the gateways that it may speak for. A renewal otherwise keeps them."`
}

// gateways gives none if no list is named.
func (c *issuing) gateways() (euis []uint64, _ error) {
	if c.Gateways == "" {
		return nil, nil
	}
	list, err := meterlist.LoadGateways(c.Gateways, meterlist.MayLackAddresses)
	for eui := range list {
		euis = append(euis, uint64(eui))
	}
	return euis, err
}

// issuer lists the servers of --server, or else those of the admin's
// credential, which the cluster commands keep up to date.
func (c *issuing) issuer() (provision.Issuer, error) {
	servers := c.Server
	if len(servers) == 0 {
		admin, err := c.credential()
		if err != nil {
			return provision.Issuer{}, err
		}
		servers = admin.Servers()
	}
	authority, _, err := c.loadAuthority(&c.connection)
	return provision.Issuer{Authority: authority, Servers: servers, ValidFor: time.Duration(c.Days) * 24 * time.Hour}, err
}

func identities(role pki.Role, names []string) (ids []pki.Identity, err error) {
	for _, name := range names {
		id, problem := pki.NewIdentity(role, name)
		ids, err = append(ids, id), errors.Join(err, problem)
	}
	return ids, err
}

// checkIdentities is for a command's Validate, whose errors have the exit status of a command line that does not parse.
func checkIdentities(role pki.Role, names []string) error {
	_, err := identities(role, names)
	return err
}

type credentialIssueCmd struct {
	issuing
	Role  pki.Role `arg:"" help:"station, agent, consumer, viewer, admin or node."`
	Names []string `arg:"" name:"name" help:"For a station, its gateway EUI; for a node, its id."`
	Out   string   `default:"." placeholder:"DIR" help:"Where to write the files, each named ROLE-NAME.pem."`

	EmptyDisk bool `help:"The nodes will start with empty data directories, so their credentials need not open any data."`
}

func (c *credentialIssueCmd) Validate() error { return checkIdentities(c.Role, c.Names) }

func (c *credentialIssueCmd) Run() error {
	ids, err := identities(c.Role, c.Names)
	if err != nil {
		return err
	}
	issuer, err := c.issuer()
	if err != nil {
		return err
	}
	gateways, err := c.gateways()
	if err != nil {
		return err
	}
	if c.Role == pki.Agent && c.Gateways == "" {
		return errors.New("give the gateways that the agent may speak for, with --gateways FILE")
	}
	if c.Role == pki.Node && !c.EmptyDisk && issuer.Authority.LacksOldStorageKeys() {
		return errors.New("nothing was issued: release 0.4 took the second step of this rotation and kept no old storage key, so a new credential might not open its node's data. " +
			"Renew the node's own credential instead. If that is lost, add --empty-disk, move the node's data directory aside, and let it fetch its data from the others")
	}
	path := func(id pki.Identity) string { return filepath.Join(c.Out, fmt.Sprintf("%s-%s.pem", id.Role, id.Name)) }
	for _, id := range ids {
		if _, err := os.Lstat(path(id)); err == nil {
			return fmt.Errorf("%s exists, so nothing was issued: renew it, or delete it first", path(id))
		}
	}
	for _, id := range ids {
		if err := issuer.IssueFor(id, gateways, path(id)); err != nil {
			return err
		}
		fmt.Println(path(id))
	}
	return nil
}

type credentialRenewCmd struct {
	issuing
	Files   []string `arg:"" name:"file" help:"Credential files. A running holder takes up its new file by itself."`
	Offline bool     `help:"Do not ask the cluster which are revoked, as when its own credentials have expired."`
}

func (c *credentialRenewCmd) Run(ctx context.Context) error {
	issuer, err := c.issuer()
	if err != nil {
		return err
	}
	gateways, err := c.gateways()
	if err != nil {
		return err
	}
	if len(gateways) > 0 && len(c.Files) > 1 {
		return errors.New("--gateways is for one agent's credential at a time")
	}
	var top *api.Topology
	if !c.Offline {
		if err := c.with(func(admin *client.Client) error {
			top, err = provision.LatestTopology(ctx, admin)
			if len(c.Server) == 0 {
				issuer.Servers = topology.Addresses(top)
			}
			return err
		}); err != nil {
			return fmt.Errorf("cannot learn which credentials are revoked (--offline renews them all the same): %w", err)
		}
	}
	var problems error
	for _, path := range c.Files {
		if err := issuer.RenewFor(path, gateways, top); err != nil {
			problems = errors.Join(problems, err)
		} else {
			fmt.Println(path)
		}
	}
	return problems
}
