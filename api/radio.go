package api

// MaxRadioBytes is the limit of a report's radio field.
const MaxRadioBytes = 255

// DecodeRadio returns the report's radio details, which are empty if it has
// none that can be read.
func (x *Report) DecodeRadio() *Radio {
	radio := new(Radio)
	if radio.UnmarshalVT(x.GetRadio()) != nil {
		return new(Radio)
	}
	return radio
}
