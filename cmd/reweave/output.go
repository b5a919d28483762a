package main

import (
	"encoding/json"
	"fmt"
	"os"

	"fernmoor.example/reweave/internal/ops/report"
)

// printing holds the flag of a command that reports something. With it, standard output has only JSON.
type printing struct {
	JSON bool `help:"Print one JSON object."`
}

// reporting is printing for a command that asks a cluster.
type reporting struct {
	connection
	printing
}

func (p *printing) print(report fmt.Stringer) error {
	if p.JSON {
		return p.conclude(report)
	}
	_, err := fmt.Print(report)
	return err
}

// say is for a command that tells of its work in sentences as it goes, and then concludes.
func (p *printing) say(format string, args ...any) {
	out := os.Stdout
	if p.JSON {
		out = os.Stderr
	}
	fmt.Fprintf(out, format+"\n", args...)
}

func (p *printing) conclude(outcome any) error {
	if !p.JSON {
		return nil
	}
	return json.NewEncoder(os.Stdout).Encode(outcome)
}

// object is an outcome that needs no type of its own.
type object map[string]any

// listing holds the flags of a command whose list may be too long for one object.
type listing struct {
	connection
	JSON bool `help:"Print one JSON object on each line, in place of CSV."`
}

// rows prints a header, and returns what prints each row under it. Flush must follow.
func (l *listing) rows(columns ...string) *report.Rows {
	return report.NewRows(os.Stdout, l.JSON, columns)
}

// alwaysJSON spares a script from knowing which commands need the flag.
type alwaysJSON struct {
	JSON bool `help:"Accepted for scripts' sake: the lines are always JSON."`
}
