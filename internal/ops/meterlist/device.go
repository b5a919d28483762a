package meterlist

import "fernmoor.example/reweave/api"

// Device is one device, in the words of a network server or a command line. Any text may be empty.
type Device struct {
	EUI              string
	Current, Pending Session
	// Of the current session's counter, a server gives one or the other.
	LastFCnt, NextFCnt string
	Version            string
	ShortCounter       bool
	// Sessions ignores these three. EditedUnixMs is 0 unless its server says when it was last edited.
	Disabled, RestartsCounter bool
	EditedUnixMs              int64
	// Type outranks the type that Brand and Model make.
	Type, Brand, Model string
	ExternalID         string
}

// Session is an address and its keys, in hexadecimal.
type Session struct{ Addr, NwkSKey, AppSKey string }

// Wrapped stands for a key that a server gives only encrypted.
const Wrapped = "(wrapped)"

// Sessions reads the device by the rules for a row. A pending session comes last.
func (d Device) Sessions(defaults Defaults) ([]*api.Meter, error) {
	if d.ShortCounter {
		return nil, ShortCounter
	}
	if err := defaults.checkTags(); err != nil {
		return nil, err
	}
	dev := newDevice()
	err := fields.parse([]string{
		devEUI: d.EUI, devAddr: d.Current.Addr, nwkSKey: d.Current.NwkSKey, appSKey: d.Current.AppSKey, lastFCnt: d.LastFCnt, nextFCnt: d.NextFCnt,
		pendingAddr: d.Pending.Addr, pendingNwkSKey: d.Pending.NwkSKey, pendingAppSKey: d.Pending.AppSKey,
		macVersion: d.Version, deviceType: d.Type, brand: d.Brand, model: d.Model, externalID: d.ExternalID,
	}, &defaults, dev)
	if err != nil {
		return nil, err
	}
	return dev.sessions, nil
}
