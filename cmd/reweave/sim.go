package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/score"
)

type simCmd struct {
	Generate simGenerateCmd `cmd:"" help:"Write a reception log to standard output."`
	Score    simScoreCmd    `cmd:"" help:"Measure repair alone on a reception log."`
	Run      simRunCmd      `cmd:"" help:"Play a log or a scenario to a real cluster, and audit what comes back."`
	FleetKey simFleetKeyCmd `cmd:"" help:"Print the fleet key that a running cluster needs for simulated conformant meters."`
}

// fleetFlags say which meters send a log's transmissions.
type fleetFlags struct {
	Profile      frame.Profile `required:"" placeholder:"PROFILE" help:"plain, conformant, full, lean, spread or strong."`
	ReadingBytes int           `default:"40" help:"Length of a reading that no payload describes."`
	FrameVersion uint8         `default:"2" enum:"1,2,3" help:"Version of the frame that the meters send."`
	ReceivedCRC  bool          `name:"received-crc" help:"Stations pass on the CRC that came with a plain frame."`
	Crowd        float64       `placeholder:"METERS" help:"Meters at each address, on average: 0.8 in a fleet of 27 million, and 8 in one of 270 million. A run narrows its fleet's addresses to get that, and a score adds silent meters."`
	Seed         uint64        `default:"1" help:"Seed of everything random."`
}

func (f fleetFlags) fleet() (sim.Fleet, error) {
	if !(f.Crowd >= 0 && f.Crowd <= sim.MaxCrowd) {
		return sim.Fleet{}, fmt.Errorf("--crowd is %v; want 0 to %d", f.Crowd, sim.MaxCrowd)
	}
	format, err := frame.NewFormat(f.ReadingBytes)
	return sim.Fleet{Seed: f.Seed, Format: format, Profile: f.Profile, Version: f.FrameVersion, ReceivedCRC: f.ReceivedCRC, Crowd: f.Crowd}, err
}

// scenarioFlags change a named scenario. What is not given stays as the scenario has it.
type scenarioFlags struct {
	Model         *string        `placeholder:"NAME" help:"Damage: day or storm, from a real demodulator, or one of its channels, such as radio-collision. Or a model, such as bytes (default) or symbols. An unknown name lists them all."`
	Rate          *float64       `placeholder:"10000" help:"Readings a second."`
	Duration      *time.Duration `placeholder:"10s" help:"Length of the log."`
	Stations      *int           `placeholder:"1800" help:"Number of stations."`
	Damaged       *float64       `placeholder:"SHARE" help:"Share of copies damaged: 0.12, or 0.6 in storm."`
	StormStations *float64       `placeholder:"SHARE" help:"Share of stations under a storm: 0, or a ninth in regional-storm."`
	Noise         *float64       `placeholder:"0" help:"Share of receptions that are foreign frames."`
	Retransmit    *float64       `placeholder:"0" help:"Chance that a meter sends a frame again 6 s later."`
	Collide       *float64       `placeholder:"SHARE" help:"Share of readings sent at the same instant and channel as another: 0, or 0.02 in morning-peak."`
	FOpts         *float64       `name:"fopts" placeholder:"0" help:"Share of readings that are sent with 1 to 5 bytes of FOpts."`
	ADRACKReq     *float64       `name:"adr-ack-req" placeholder:"0" help:"Share of readings that are sent with ADRACKReq set."`
	Exploding     *float64       `placeholder:"RATE" help:"Exploding packets a second: 0, or 2000 in candidate-explosion."`
	MaxLag        *time.Duration `placeholder:"3s" help:"Longest lag of a station's uplink."`

	Payloads         []string     `sep:"none" placeholder:"SOURCE" help:"What meters send: water, gas, random or a file of series. Repeat it for a mixed fleet. Without it, they send random bytes and have no type."`
	Earlier          *int         `placeholder:"N" help:"Readings of each meter that arrived before the log: 2 with --payloads, or else 0."`
	Missed           *float64     `placeholder:"SHARE" help:"Share of readings that no station hears: 0.03 with --payloads, or else 0."`
	Unnamed          bool         `help:"Give the meters no type."`
	Surprise         sim.Surprise `placeholder:"KIND" help:"Put a leak, an alarm or a rewrite in every played reading."`
	SurpriseOnlyLost bool         `help:"Put it only in readings with no clean copy, so that a model has few to learn from."`
}

func (f scenarioFlags) population(readingBytes int) (sim.Population, error) {
	p := sim.Population{Unnamed: f.Unnamed}
	for _, name := range f.Payloads {
		source, err := sim.OpenSource(name, readingBytes)
		if err != nil {
			return p, err
		}
		p.Sources, p.Earlier, p.Missed = append(p.Sources, source), sim.DefaultEarlier, sim.DefaultMissed
	}
	override(&p.Earlier, f.Earlier)
	override(&p.Missed, f.Missed)
	return p, nil
}

func (f scenarioFlags) scenario(name string, fleet sim.Fleet) (sim.Scenario, error) {
	s, err := sim.NewScenario(name, fleet.Layout().OnAirSize())
	if err != nil {
		return s, err
	}
	s.Seed, s.ReadingBytes, s.Profile = fleet.Seed, fleet.Format.ReadingLen(), fleet.Profile
	s.Surprise, s.SurpriseOnlyLost = f.Surprise, f.SurpriseOnlyLost
	override(&s.Model, f.Model)
	override(&s.Rate, f.Rate)
	override(&s.Duration, f.Duration)
	override(&s.Stations, f.Stations)
	override(&s.Damaged, f.Damaged)
	override(&s.StormStations, f.StormStations)
	override(&s.Noise, f.Noise)
	override(&s.Retransmit, f.Retransmit)
	override(&s.Collide, f.Collide)
	override(&s.FOpts, f.FOpts)
	override(&s.ADRACKReq, f.ADRACKReq)
	override(&s.Exploding, f.Exploding)
	override(&s.MaxLag, f.MaxLag)
	s.Population, err = f.population(s.ReadingBytes)
	return s, err
}

func override[T any](setting, flag *T) {
	if flag != nil {
		*setting = *flag
	}
}

type simGenerateCmd struct {
	Scenario string        `required:"" placeholder:"NAME" help:"normal, storm, morning-peak, regional-storm, candidate-explosion or skewed-uplinks."`
	Fleet    fleetFlags    `embed:""`
	Meters   int           `default:"27000000" help:"Number of meters."`
	Changes  scenarioFlags `embed:""`
}

func (c *simGenerateCmd) Run() error {
	signal.Reset() // there is nothing to clean up, so a signal may end the program at once
	fleet, err := c.Fleet.fleet()
	if err != nil {
		return err
	}
	s, err := c.Changes.scenario(c.Scenario, fleet)
	if err != nil {
		return err
	}
	s.Meters = c.Meters
	g, err := sim.NewGenerator(s)
	if err != nil {
		return err
	}
	return sim.WriteLog(os.Stdout, g.All())
}

type simScoreCmd struct {
	Fleet fleetFlags `embed:""`
	JSON  bool       `help:"Print one JSON object."`
	Log   string     `arg:"" help:"Reception log, or - for standard input."`

	FleetRate    float64  `group:"The risk budget for plain frames" default:"30000" help:"Readings a second in the fleet that the log stands for. The default is 27 million meters, every 15 minutes."`
	RepairIncome *float64 `group:"The risk budget for plain frames" placeholder:"TRIALS" help:"Failed trials a second that clean frames leave for repair. The default is the least that they leave at that rate."`
}

const mostFleetRate = 1e7

func (c *simScoreCmd) Validate() error {
	if !(c.FleetRate > 0 && c.FleetRate <= mostFleetRate) {
		return fmt.Errorf("--fleet-rate must be above 0, and at most %.0f", mostFleetRate)
	} else if c.RepairIncome != nil && !(*c.RepairIncome > 0 && *c.RepairIncome <= mostFleetRate) {
		return fmt.Errorf("--repair-income must be above 0, and at most %.0f", mostFleetRate)
	}
	return nil
}

func (c *simScoreCmd) Run() error {
	signal.Reset() // as in generate
	fleet, err := c.Fleet.fleet()
	if err != nil {
		return err
	}
	log, err := sim.LoadLog(c.Log, fleet)
	if err != nil {
		return err
	}
	var result score.Result
	if income := score.RepairIncome(c.FleetRate); score.HasPlain(fleet, log) {
		override(&income, c.RepairIncome)
		result = score.InSteadyState(fleet, log, income/c.FleetRate)
	} else {
		result = score.Timed(fleet, log)
	}
	if c.JSON {
		return cmp.Or(json.NewEncoder(os.Stdout).Encode(result), result.Err())
	}
	return cmp.Or(result.WriteText(os.Stdout), result.Err())
}

type simFleetKeyCmd struct {
	Seed uint64 `default:"1" help:"Seed of the fleet."`
	JSON bool   `help:"Print one JSON object."`
}

func (c *simFleetKeyCmd) Run() error {
	line := "%x\n"
	if c.JSON {
		line = `{"fleet_key":"%x"}` + "\n"
	}
	_, err := fmt.Printf(line, sim.Fleet{Seed: c.Seed}.Key().Key[:])
	return err
}
