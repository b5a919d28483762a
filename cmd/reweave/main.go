// Command reweave recovers corrupted meter packets by merging the damaged
// copies that base stations heard.
package main

import (
	"errors"

	"github.com/alecthomas/kong"

	"fernmoor.example/reweave/internal/edge/cli"
)

// commands lists them all. Each has a file of its own and a method Run, which
// may take a context.Context that ends on SIGINT or SIGTERM.
type commands struct {
	Version kong.VersionFlag `help:"Print the version, and exit."`

	Serve      serveCmd       `cmd:"" help:"Run one node of a cluster."`
	Demo       demoCmd        `cmd:"" help:"Play a fleet through a storm on a local cluster, and kill a node."`
	Cluster    clusterCmd     `cmd:"" help:"Make a cluster, and change its nodes."`
	Credential credentialCmd  `cmd:"" help:"Issue, renew and revoke credentials."`
	Backup     backupCmd      `cmd:"" help:"Copy a running cluster to a file, encrypted with the passphrase in REWEAVE_PASSPHRASE."`
	Backups    backupsCmd     `cmd:"" help:"Take backups on a schedule, to a directory or an S3 bucket."`
	Restore    restoreCmd     `cmd:"" help:"Make a cluster from a backup, in place of one that is lost."`
	Meters     metersCmd      `cmd:"" help:"Keep the registry of meters."`
	Sync       syncCmd        `cmd:"" help:"Load the meters of a network server, and follow their joins."`
	Tail       tailCmd        `cmd:"" help:"Print readings, or reports with their verdicts, as JSON Lines."`
	Consumers  consumersCmd   `cmd:"" help:"Manage registered consumers and named subscriptions."`
	Status     statusCmd      `cmd:"" help:"Say how the cluster is, and what to do about it."`
	Report     reportCmd      `cmd:"" help:"Count the readings that were delivered, rescued and lost, by day, type and station."`
	Stations   stationsCmd    `cmd:"" help:"Show which stations there are, and when each was last seen."`
	Alarms     alarmsCmd      `cmd:"" help:"Acknowledge the problems that status lists, and set their thresholds."`
	Worklist   worklistCmd    `cmd:"" help:"List the gateways and meters that need a visit, with the likely causes."`
	Explain    explainCmd     `cmd:"" help:"Show what became of one meter's transmission."`
	Pilot      pilotCmd       `cmd:"" help:"Estimate, from unmodified meters, what each profile would save."`
	Dashboard  dashboardCmd   `cmd:"" help:"Watch the cluster in a browser."`
	Station    cli.Station    `cmd:"" help:"Run the agent beside a gateway's packet forwarder."`
	Shared     sharedAgentCmd `cmd:"" name:"shared-agent" help:"Run one agent for many gateways, which send to it over the network."`
	Bridge     bridgeCmd      `cmd:"" help:"Connect the agents and the forwarder to a network server that takes only Basics Station."`
	Inspect    cli.Inspect    `cmd:"" help:"Show the reports that the agent would make of a captured datagram."`
	Forward    forwardCmd     `cmd:"" help:"Carry readings to a network server, MQTT, HTTP, PostgreSQL or Kafka."`
	Sim        simCmd         `cmd:"" help:"Make, score and play reception logs."`
	Frame      frameCmd       `cmd:"" help:"Describe the on-air format."`
	Versions   versionCmd     `cmd:"" name:"version" help:"Print the version, and the formats that it knows."`
}

func main() {
	cli.Main(&commands{}, "reweave", "Recover corrupted meter packets from the copies that stations heard.")
}

// refuse lets a command list its flags' limits in one cmp.Or, each with a message of its own.
func refuse(wrong bool, message string) error {
	if wrong {
		return errors.New(message)
	}
	return nil
}

// firstGiven names the first of some flags that a command line has, or returns "".
func firstGiven(line *kong.Context, among func(*kong.Flag) bool) string {
	for _, step := range line.Path {
		if step.Flag != nil && among(step.Flag) {
			return "--" + step.Flag.Name
		}
	}
	return ""
}
