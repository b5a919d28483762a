package main

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/meterlist"
)

const byteOrderMark = "\ufeff"

// loadFleetKey returns nil for no path. Any further lines have former keys.
func loadFleetKey(path string) (*frame.FleetKey, error) {
	if path == "" {
		return nil, nil //nolint:nilnil // a cluster needs none
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var key *frame.FleetKey
	for _, line := range slices.Backward(strings.Split(strings.TrimSpace(strings.TrimPrefix(string(text), byteOrderMark)), "\n")) {
		key = &frame.FleetKey{Former: key}
		if key.Key, err = frame.ParseKey(strings.TrimSpace(line)); err != nil {
			return nil, fmt.Errorf("%s: %w, as from `openssl rand -hex 16`", path, err)
		}
	}
	return key, nil
}

// saveFleetKey writes a simulated fleet's to a temporary file.
func saveFleetKey(key *frame.FleetKey) (path string, _ error) {
	file, err := os.CreateTemp("", "reweave-fleet-key-")
	if err != nil {
		return "", err
	}
	_, err = fmt.Fprintf(file, "%x\n", key.Key[:])
	return file.Name(), errors.Join(err, file.Close())
}

type frameTagKeysCmd struct {
	FleetKey string   `required:"" type:"existingfile" placeholder:"FILE" help:"The key that the nodes have."`
	JSON     bool     `help:"Print one JSON object for each meter."`
	List     *os.File `arg:"" help:"File with a DevEUI at the start of each line, or - for standard input."`
}

func (c *frameTagKeysCmd) Run() error {
	fleet, err := loadFleetKey(c.FleetKey)
	if err != nil {
		return err
	}
	meters, err := readEUIs(c.List)
	if err != nil {
		return err
	}
	out, row := bufio.NewWriter(os.Stdout), "%s,%x\n"
	if c.JSON {
		row = `{"dev_eui":"%s","tag_key":"%x"}` + "\n"
	} else {
		fmt.Fprintln(out, "dev_eui,tag_key")
	}
	for _, eui := range meters {
		key := fleet.TagKey(eui)
		fmt.Fprintf(out, row, eui, key.Key[:])
	}
	return out.Flush()
}

// readEUIs reads all before anything is printed, so that no factory gets a part of a list.
func readEUIs(list io.Reader) (meters []frame.EUI64, _ error) {
	text, err := meterlist.Text(list)
	if err != nil {
		return nil, err
	}
	rows := csv.NewReader(text)
	rows.FieldsPerRecord, rows.LazyQuotes, rows.ReuseRecord = -1, true, true
	for first := true; ; first = false {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return meters, refuse(len(meters) == 0, "the list has no DevEUI")
		} else if err != nil {
			return nil, err
		}
		cell, _, _ := strings.Cut(strings.ReplaceAll(row[0], "\t", ";"), ";")
		eui, err := frame.ParseEUI64(strings.TrimPrefix(strings.ToLower(strings.Trim(cell, `" `)), "0x"))
		if err == nil {
			meters = append(meters, eui)
		} else if isHeading := first && strings.Contains(strings.ToLower(cell), "eui"); !isHeading {
			line, _ := rows.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
}
