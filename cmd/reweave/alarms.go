package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/health"
	"fernmoor.example/reweave/internal/ops/report"
)

type alarmsCmd struct {
	List  alarmsListCmd  `cmd:"" help:"Show the thresholds, and what is acknowledged."`
	Set   alarmsSetCmd   `cmd:"" help:"Set the threshold from which a kind of problem is raised."`
	Ack   alarmsAckCmd   `cmd:"" help:"Keep a known problem from raising an alarm."`
	Unack alarmsUnackCmd `cmd:"" help:"Withdraw an acknowledgement."`
}

type alarmsListCmd struct{ reporting }

func (c *alarmsListCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		status, err := admin.GetStatus(ctx, &api.StatusRequest{})
		if err != nil {
			return err
		}
		return c.print(health.AlarmsOf(status.Topology, time.Now()))
	})
}

// changeAlarms prints them as they then are.
func (r *reporting) changeAlarms(ctx context.Context, admin *client.Client, change *api.AlarmChange) error {
	change.NowUnix = time.Now().Unix()
	top, err := admin.ChangeTopology(ctx, &api.TopologyChange{Change: &api.TopologyChange_Alarms{Alarms: change}})
	if err != nil {
		return err
	}
	return r.print(health.AlarmsOf(top, time.Now()))
}

type alarmsSetCmd struct {
	reporting
	Kind      health.Kind `arg:"" help:"One that 'alarms list' shows."`
	Threshold string      `arg:"" help:"A span such as 10m, a share such as 5%, or the word default."`
	value     float64
}

func (c *alarmsSetCmd) Validate() (err error) {
	c.value, err = c.Kind.ParseThreshold(c.Threshold)
	return err
}

func (c *alarmsSetCmd) Run(ctx context.Context) error {
	return c.with(func(admin *client.Client) error {
		return c.changeAlarms(ctx, admin, &api.AlarmChange{Set: []*api.Threshold{{Kind: c.Kind.Name, Value: c.value}}})
	})
}

// namedAlarms are the arguments of ack and unack.
type namedAlarms struct {
	Kind     health.Kind `arg:"" help:"The kind of problem, as status names it."`
	Subjects []string    `arg:"" optional:"" help:"Stations' EUIs, or consumers' names. With none, it is of the whole kind."`
}

func (n namedAlarms) list() (all []*api.Acknowledgement, _ error) {
	for _, subject := range n.Subjects {
		var eui frame.EUI64
		switch err := eui.UnmarshalText([]byte(subject)); {
		case n.Kind.Subject == "":
			return nil, fmt.Errorf("%s can only be acknowledged as a whole", n.Kind.Name)
		case n.Kind.Subject == "station" && err != nil:
			return nil, err
		case n.Kind.Subject == "station":
			subject = eui.String()
		case subject == "":
			return nil, fmt.Errorf("a %s's name cannot be empty", n.Kind.Subject)
		}
		all = append(all, &api.Acknowledgement{Kind: n.Kind.Name, Subject: subject})
	}
	if all == nil {
		all = []*api.Acknowledgement{{Kind: n.Kind.Name}}
	}
	return all, nil
}

// span is a flag that also takes whole days.
type span time.Duration

// UnmarshalText is called by kong.
func (s *span) UnmarshalText(text []byte) error {
	lasts, err := report.ParseSpan(string(text))
	if *s = span(lasts); err != nil || lasts < time.Second {
		return fmt.Errorf("%q is no span: give one such as 90m, 12h or 7d", text)
	}
	return nil
}

type alarmsAckCmd struct {
	reporting
	namedAlarms
	For     span   `xor:"lasts" placeholder:"SPAN" help:"For how long, such as 12h or 30d. The default is 24h, and an alarm of lost data allows up to 7d."`
	ForGood bool   `xor:"lasts" help:"Until it is withdrawn. An alarm of lost data does not allow this."`
	Note    string `help:"Why, in up to 200 bytes. Status shows it."`
}

func (c *alarmsAckCmd) Validate() error {
	_, err := c.list()
	return cmp.Or(err, refuse(len(c.Note) > 200, "--note may have at most 200 bytes"),
		refuse(c.Kind.Loss && (c.ForGood || time.Duration(c.For) > health.LongestLossAcknowledged),
			c.Kind.Name+" can tell of lost data, so it can be acknowledged for at most 7d at a time"))
}

func (c *alarmsAckCmd) Run(ctx context.Context) error {
	named, err := c.list()
	if err != nil {
		return err
	}
	for _, a := range named {
		if a.Note = c.Note; !c.ForGood {
			a.UntilUnix = time.Now().Add(cmp.Or(time.Duration(c.For), 24*time.Hour) + time.Second - 1).Unix()
		}
	}
	return c.with(func(admin *client.Client) error {
		return c.changeAlarms(ctx, admin, &api.AlarmChange{Acknowledge: named})
	})
}

type alarmsUnackCmd struct {
	reporting
	namedAlarms
}

func (c *alarmsUnackCmd) Run(ctx context.Context) error {
	named, err := c.list()
	if err != nil {
		return err
	}
	return c.with(func(admin *client.Client) error {
		status, err := admin.GetStatus(ctx, &api.StatusRequest{})
		if err != nil {
			return err
		}
		ofKind := slices.DeleteFunc(status.Topology.GetAlarms().GetAcknowledgements(), func(a *api.Acknowledgement) bool { return a.Kind != c.Kind.Name })
		if len(c.Subjects) == 0 {
			named = ofKind
		} else if slices.ContainsFunc(ofKind, func(a *api.Acknowledgement) bool { return a.Subject == "" }) {
			return fmt.Errorf("%[1]s is acknowledged as a whole: withdraw that with 'reweave alarms unack %[1]s'", c.Kind.Name)
		}
		return c.changeAlarms(ctx, admin, &api.AlarmChange{Withdraw: named})
	})
}
