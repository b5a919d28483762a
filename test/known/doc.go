// Package known shows the open bugs of the README's known issues on real processes, as expected failures.
//
// Each testdata/PART/NAME/run.sh takes the program and its source. It exits with 1 if its bug shows, 0 if not,
// and 2 if it could not run. CONTROL=1 leaves the trigger out. When a bug is fixed, it gets an ordinary test, and its script goes.
package known
