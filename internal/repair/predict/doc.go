// Package predict predicts a meter's next reading from its last ones, and finds
// the sender of a frame whose address was damaged. It knows no payload format.
//
// A [Trace] is what is kept for each meter. [Models] samples delivered readings
// and fits a [Model] to each layout that it finds among them. A Model turns a
// trace into a [Prediction], or says how like its guess a damaged reading is.
// An [Index] maps fingerprints of predicted cipher texts to addresses.
// A [Scribe] keeps both up to date as a replica delivers readings.
//
// All of it only proposes: a wrong prediction costs time, never a wrong reading.
package predict
