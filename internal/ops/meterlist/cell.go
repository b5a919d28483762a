package meterlist

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// No error here quotes its cell, since any cell may hold a misplaced key.

var errNumber = errors.New("was turned into a number by a spreadsheet, and may have lost digits: export it again, with the column as text")

var (
	// bytewise is 00:80:00, 00-80-00 or 00 80 00.
	bytewise = regexp.MustCompile(`^[[:xdigit:]]{2}([:\- ][[:xdigit:]]{2})+$`)
	// numeric is what a spreadsheet makes of digits: 1.2E+15, 26,011,234, 26011234.0.
	numeric = regexp.MustCompile(`^\d[\d.,' \x{a0}\x{202f}]*([eE][+-]\d+)?$`)
	// count is a whole number with or without thousands marks and an empty fraction.
	count = regexp.MustCompile(`^(\d+|\d{1,3}(?:[.,' \x{a0}\x{202f}]\d{3})+)(?:[.,]00?)?$`)
	// ambiguous is one to three decimal places, or a thousand.
	ambiguous = regexp.MustCompile(`^\d{1,3}[.,]000$`)
)

// decodeHex fills dst from exactly as many hexadecimal digits.
func decodeHex(dst []byte, text string) error {
	fills := func(digits string) bool {
		if len(digits) != 2*len(dst) {
			return false
		}
		var buffer [32]byte
		_, err := hex.Decode(dst, buffer[:copy(buffer[:], digits)])
		return err == nil
	}
	if fills(strings.TrimPrefix(text, "0x")) {
		return nil
	}
	// Users guard digits from spreadsheets as ="..." or '..., and PostgreSQL writes \x....
	digits := strings.ToLower(strings.Trim(text, `="'`))
	for _, prefix := range []string{"0x", `\x`, "eui-"} {
		digits = strings.TrimPrefix(digits, prefix)
	}
	if bytewise.MatchString(digits) {
		digits = strings.NewReplacer(":", "", "-", "", " ", "").Replace(digits)
	}
	switch {
	case fills(digits):
		return nil
	case text == "":
		return errors.New("is empty")
	case numeric.MatchString(text):
		return fmt.Errorf("is not %d hexadecimal digits; it seems that it %w", 2*len(dst), errNumber)
	}
	return fmt.Errorf("is not %d hexadecimal digits (it has %d characters)", 2*len(dst), len([]rune(text)))
}

var errPlaceholder = errors.New("is all zeros or all Fs, which stands for a value that is missing or withheld")

func isPlaceholder(value []byte) bool {
	return (value[0] == 0 || value[0] == 0xff) && bytes.Count(value, value[:1]) == len(value)
}

func decodeKey(dst []byte, text string) error {
	err := decodeHex(dst, text)
	switch {
	case text == Wrapped:
		return errors.New("is encrypted with a key-encryption key, and Reweave needs it in the clear")
	case err != nil:
		return err
	case isPlaceholder(dst):
		return errPlaceholder
	case mayBeRounded(text):
		return errNumber
	}
	return nil
}

func allDecimal(text string) bool {
	for i := range len(text) {
		if text[i] < '0' || text[i] > '9' {
			return false
		}
	}
	return true
}

func parseCount(text string, limit uint32) (uint32, error) {
	if !allDecimal(text) {
		if ambiguous.MatchString(text) {
			return 0, errors.New("could have a thousands mark or three decimal places: save it as plain digits")
		}
		if m := count.FindStringSubmatch(text); m != nil {
			text = bare(m[1])
		}
	}
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil || n > uint64(limit) {
		return 0, fmt.Errorf("is not a whole number from 0 to %d, in plain digits", limit)
	}
	return uint32(n), nil
}

func parseVersion(text string) (uint32, error) {
	version, err := parseCount(text, frame.Version)
	if err != nil || version == 0 {
		return 0, errors.New("is not 1, 2 or 3")
	}
	return version, nil
}

func parseYesNo(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "true", "t", "yes", "y", "1":
		return true, nil
	case "false", "f", "no", "n", "0":
		return false, nil
	}
	return false, errors.New("is not true or false")
}

// ParseProfile reads a profile's name, in any letter case.
func ParseProfile(text string) (api.Profile, error) {
	p, err := frame.ParseProfile(text)
	if err != nil {
		return 0, errors.New("is not plain, conformant, full, lean, spread or strong")
	}
	return api.Profile_PROFILE_PLAIN + api.Profile(p), nil
}
