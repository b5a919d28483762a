// Package known checks that the README's known issues and the expected failures name the same bugs.
package known
