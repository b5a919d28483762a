package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"fernmoor.example/reweave/internal/base/probe"
	"fernmoor.example/reweave/internal/edge/cli"
	"fernmoor.example/reweave/internal/edge/forward/mqtt"
	"fernmoor.example/reweave/internal/ops/metersync"
	"fernmoor.example/reweave/internal/ops/metersync/chirpstack"
	"fernmoor.example/reweave/internal/ops/metersync/thingsstack"
	"fernmoor.example/reweave/internal/ops/provision"
)

type syncCmd struct {
	Chirpstack  syncChirpStackCmd  `cmd:"" help:"Follow ChirpStack 4, with the API key in REWEAVE_API_KEY."`
	ThingsStack syncThingsStackCmd `cmd:"" help:"Follow The Things Stack, with the API key in REWEAVE_API_KEY."`
}

type syncFlags struct {
	connection
	URL          string   `arg:"" help:"https://host[:port] of the server's API. One on this machine may have http://."`
	Applications []string `arg:"" name:"application" help:"Ids of the applications that hold the meters."`
	ruleFlags
	appKeyFlag
	oldKeyFlags
	Once        bool          `help:"Go round the devices once, and exit."`
	ConfirmKeys []string      `placeholder:"APPLICATION/DEVICE" help:"Store only these devices, even if just one of their two keys has changed, and exit."`
	Rate        int           `default:"1000" help:"The most devices a second to ask about in a round."`
	Every       time.Duration `default:"1h" help:"Time from the start of one round to the next."`
	State       string        `type:"path" placeholder:"FILE" help:"Where to keep a round's place through a restart. Joins that wait for the cluster are saved beside it. Default: reweave-sync-ID.json, with an id for these arguments."`
	Cleartext   bool          `help:"Allow http:// to another machine. The API key and every session key then cross the network unencrypted."`
	cli.Probe
	tlsFlags
}

// prepare returns all of a configuration but its server and registry.
func (f *syncFlags) prepare() (config metersync.Config, apiKey string, err error) {
	// The key has no flag, since every user of a machine can read a command line.
	apiKey = strings.TrimSpace(os.Getenv("REWEAVE_API_KEY"))
	switch {
	case apiKey == "" || strings.ContainsFunc(apiKey, func(r rune) bool { return r <= ' ' || r > '~' }):
		return config, "", errors.New("put the server's API key, and nothing else, in REWEAVE_API_KEY")
	case f.Rate < 1:
		return config, "", errors.New("--rate must be above 0")
	case f.since() != nil && len(f.ConfirmKeys) == 0:
		return config, "", errors.New("--old-key-wrong, --old-key-until and --old-key-below need --confirm-keys")
	case f.Every <= 0:
		return config, "", errors.New("--every must be above 0")
	}
	config = metersync.Config{Applications: f.Applications, Rate: f.Rate, Every: f.Every, APIKey: apiKey, Log: slog.Default()}
	config.Defaults, err = f.ruled()
	config.Defaults.NoAppSKey, config.Defaults.AppSKeySince = f.NoAppSKey, f.since()
	if err == nil && len(f.ConfirmKeys) == 0 { // which makes no round, and may run beside a sync that does
		config.Bookmark, err = metersync.OpenBookmark(cmp.Or(f.State, f.defaultState()))
	}
	return config, apiKey, err
}

// defaultState keeps two syncs in one directory from sharing a name at the broker, where each would cut the other off.
func (f *syncFlags) defaultState() string {
	return fmt.Sprintf("reweave-sync-%08x.json", crc32.ChecksumIEEE(fmt.Append(nil, f.URL, f.Applications)))
}

// secure gives the TLS settings for the API and one other server, which may be "".
func (f *syncFlags) secure(other string) (*tls.Config, error) {
	for _, address := range []string{f.URL, other} {
		if metersync.ExposesKeys(address) && !f.Cleartext {
			return nil, errors.New("with http:// to another machine, anyone on the network could read the keys: use https://, or add --cleartext if that network is yours alone")
		}
	}
	config, err := f.tls()
	if config != nil && !strings.HasPrefix(f.URL, "https:") && !strings.HasPrefix(other, "https:") && !strings.HasPrefix(other, "mqtts:") {
		return nil, errors.New("certificates need a URL that starts with https://, and this one would send keys in the clear")
	}
	return config, err
}

func (f *syncFlags) run(ctx context.Context, config metersync.Config) error {
	credential, err := f.credential()
	if err != nil {
		return err
	}
	config.Expired = func() bool { return time.Now().After(credential.Certificate().NotAfter) }
	admin, err := f.clientOf(credential, commandPatience)
	if err != nil {
		return err
	}
	defer admin.Close()
	if err := f.checkOldKey(); err != nil {
		return err
	}
	config.Registry = admin
	config.BeginRound = func(ctx context.Context) (func(int) error, error) {
		return provision.BeginImport(ctx, admin, "sync of "+strings.Join(f.Applications, ", ")+" at "+f.URL)
	}
	syncer := metersync.New(config)
	if len(f.ConfirmKeys) > 0 {
		return f.confirmKeys(ctx, syncer)
	}
	stop, err := probe.Serve(f.HTTP, syncer)
	if err != nil {
		return err
	}
	defer stop()
	if f.Once {
		return syncer.Once(ctx)
	}
	if err := syncer.Run(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func (f *syncFlags) confirmKeys(ctx context.Context, syncer *metersync.Syncer) error {
	var devices []metersync.Device
	for _, name := range f.ConfirmKeys {
		application, id, _ := strings.Cut(strings.ToLower(name), "/")
		if id == "" || !slices.Contains(f.Applications, application) {
			return fmt.Errorf("--confirm-keys needs APPLICATION/DEVICE as the log gives it, with one of this command's applications, and not %q", name)
		}
		devices = append(devices, metersync.Device{Application: application, ID: id})
	}
	return syncer.ConfirmKeys(ctx, devices)
}

type syncChirpStackCmd struct {
	syncFlags
	MQTT string `name:"mqtt" placeholder:"URL" help:"The broker of ChirpStack's MQTT integration: mqtt://[user@]host[:port], or mqtts://. A password goes in REWEAVE_MQTT_PASSWORD."`
}

func (c *syncChirpStackCmd) Run(ctx context.Context) error {
	for i, application := range c.Applications {
		id, err := uuid.Parse(application)
		if err != nil {
			return fmt.Errorf("application %d is not a UUID: give its id, not its name", i+1)
		}
		c.Applications[i] = id.String() // as topics spell it
	}
	follows := !c.Once && len(c.ConfirmKeys) == 0
	if c.MQTT == "" && follows {
		return errors.New("joins come by MQTT: give the broker with --mqtt, or add --once")
	}
	secure, err := c.secure(c.MQTT)
	if err != nil {
		return err
	}
	config, apiKey, err := c.prepare()
	if err != nil {
		return err
	}
	access := chirpstack.Config{URL: c.URL, APIKey: apiKey, TLS: secure}
	if follows {
		access.ClientID = config.Bookmark.ID
		broker := mqtt.Config{URL: c.MQTT, Password: os.Getenv("REWEAVE_MQTT_PASSWORD"), Application: c.Applications[0]}
		if strings.HasPrefix(c.MQTT, "mqtts:") {
			broker.TLS = secure
		}
		access.Broker, err = mqtt.New(broker)
	}
	if err != nil {
		return err
	}
	server, err := chirpstack.New(access)
	if err != nil {
		return err
	}
	defer server.Close()
	config.Server = server
	return c.run(ctx, config)
}

type syncThingsStackCmd struct {
	syncFlags
	IdentityServer string `placeholder:"URL" help:"The Identity Server, if it is in another cluster."`
}

func (c *syncThingsStackCmd) Run(ctx context.Context) error {
	secure, err := c.secure(c.IdentityServer)
	if err != nil {
		return err
	}
	config, apiKey, err := c.prepare()
	if err != nil {
		return err
	}
	config.Server, err = thingsstack.New(thingsstack.Config{URL: c.URL, IdentityURL: c.IdentityServer, APIKey: apiKey, TLS: secure})
	if err != nil {
		return err
	}
	return c.run(ctx, config)
}
